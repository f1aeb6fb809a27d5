# A repeated delete overtakes the save that moves its value

**Found by** a developer (a model), by reading, and shown on real nodes in the suite.

**How it showed.** A successor takes back an acknowledged copy, or the owner keeps a value in doubt. The journal is past what its holders take. The phone syncs and loses its data folder. The value then neither shows nor is an orphan. Only the history has it, until a compaction.

**Cause.** Both steps save the value in its new place, and delete it in the old one behind that save. In an overfilled journal a device repeats each waiting delete in its spare log (R16), where it descends only from settled facts. So the delete settled alone.

**Fix.** Such a delete is not repeated while the value in its new place is pending (`awaits_moved_value`).

**Tests.** `an_overfilled_successor_ends_no_copy_before_its_value_is_set_aside` and `an_overfilled_successor_ends_no_doubt_before_its_value_is_kept`.

**Cost.** That delete frees no room until the save is acknowledged, or the owner has deleted or discarded the value.
