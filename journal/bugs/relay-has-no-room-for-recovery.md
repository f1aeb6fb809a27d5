# A thief could fill a relay's room for a chain

Known from the limits in the manual of 0.6.0.

**How it showed.** A phone adds a quarter of `chain_bytes_max` for each recovery, and leaves out its notes of facts that it lacks. A relay did neither, so it
could refuse the commits of a second recovery, or of a refill, that phones took.

**Cause.** Anyone can make up an identity and recover it at will, so on a relay a recovery was to earn nothing.

**Fix.** A relay counts as a phone does, while the journal's facts and chain together are under the bound that it had before: 3.25 GiB by default.

**Test.** `a_recovery_leaves_a_relay_room_for_the_next`.

**Cost.** What the chain takes beyond `chain_bytes_max` is missing from the reserve for facts.
