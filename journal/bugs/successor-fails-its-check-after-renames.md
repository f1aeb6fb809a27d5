# A successor showed a value that is not firm

**Found by** the hostile simulator: `renames` 99000091, the only one left of 200 seeds.

**How it showed.** Another device's pending save, which that device had renamed, stood behind the right value.

**Cause.** The copying device had signed a base after a removal, so its later note descended from that save. The note spared it for the rename, and `judge` counted all ancestors of a device's own writes as firm.
Any other ancestor is ended by the note, so only a spared one could show.

**Fix.** A value is firm only if it is settled or its own phone brings it, also if a firm write follows it. The first idea, to let R20 and the checker count such ancestors, would have copied a thief's value.

**Tests.** `another_phones_pending_value_is_not_firm_though_a_note_follows_and_spares_it`, and `a_successor_shows_only_firm_values_after_renames`, which was expected to fail.

**Cost.** None.
