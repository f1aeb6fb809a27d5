# A new key did not adopt sound saves that had been parked

Found by `tests/node/repairs/seeded.rs` (story 4866).

**How it showed.** A device lost its last saves while its `replace-key` was under way, and damage parked the ones before them. They came back as orphans, so the values
that they had replaced showed first.

**Cause.** A new key adopts only what the vault knows to be the phone's own. Of a log whose tip is lost, the vault learned the part that was held when the repair
ended, and only if the seat had not left by then.

**Fix.** The vault also learns of each run that is taken in from parked rows, if that cannot be a thief's. Either the phone still had the seat once the rows were
parked, which a row among them notes, or they led up to a tip that the vault knows.

**Tests.** `a_new_key_adopts_a_backups_saves_that_were_parked_when_it_won` and `damage_to_the_last_save_that_a_new_key_has_adopted_orphans_none_before_it` each fail without
their half of the rule. `a_repair_adopts_no_lost_save_that_came_back_after_its_seat_had_left` fails if any parked run is trusted.

**Cost.** One empty row for each parked prefix.
