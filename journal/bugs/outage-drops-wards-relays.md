# One short outage made guardians forget their ward's relays

Case: outage-drops-wards-relays. Found by the tester of space and cancels (a model). 0.6.0 has it too.

**How it showed.** Guardians share an app whose relays are not their ward's. One wakes while the ward's relays are out of reach, and never dials them again.
Its `sync` says "caught up", and it sees no later save. With three such guardians, no save is acknowledged.

**Cause.** A phone took any news from a relay of its own list as proof that the journal had moved there, and forgot each relay that a token had named and whose last dial
had failed. But a fellow guardian copies news to that relay too, and no device of the owner's knows it.

**Fix.** Failed dials make a phone forget no relay. Only later tokens displace one. Since a phone may now keep four relays that are gone, each token that it writes
names at least one mailbox of its own list.

**Tests.** In `tests/node/mailboxes.rs`, `a_guardian_on_other_relays_keeps_those_of_its_ward_through_an_outage` and
`relays_that_are_gone_do_not_crowd_a_guardians_own_out_of_its_recovery_link`. Each fails without its part of the fix.

**Cost.** A phone goes on dialling a token's relay that is gone for good, in each wake. If that address drops packets, the wake lasts until the dial gives up.
If all of a token's relays are gone, that phone cannot vouch for one mailbox by another, so a gap waits for other members. A phone that knows four relays from tokens names only three
of them in its own tokens and in a move. No format changes.

A guardian that has already forgotten its ward's relays has no record of them. It learns them from a new invitation.

**Not built.** Forgetting only relays that have never given a link: the outage may fall on the first wake. Forgetting after weeks: it needs a stored time, and a phone can be
kept from a relay for weeks too.
