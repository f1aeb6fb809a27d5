# A discard frees no room behind a pending save

**Found by** the tester of successors (a model). A regression of [an earlier fix](repeated-delete-overtakes-moved-value.md). 0.8.0 passes.

**Promise.** P50, R16. The journal says that a discard ends the wait.

**How it showed.** A film of 3 MB is in doubt. The owner saves 60 KB under that key, and discards the film. The quota is then lowered to 1 MiB. `reclaimable_bytes` stays 0, there is no orphan left to discard, and the save is pending after `compact` and 33 days.

**Cause.** `awaits_moved_value` took any pending value of the key for a kept one.

**Fix.** The delete waits only if an unsettled put of the key has the length of one of its values that were set aside.

**Test.** `an_overfilled_successor_discards_a_value_in_doubt_though_its_key_has_a_pending_save`.

**Cost.** Another value of just that length still holds the delete up.
