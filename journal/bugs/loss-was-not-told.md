# A device did not tell the others that it had lost saves

Found by `tests/node/repairs/seeded.rs` (stories 3139, 5742 and 7629), and by the second reader of copy-did-not-stand-for-its-original.md (a model).

**How it showed.** Both devices lost a pending save of one of them. The other's later saves stayed parked, and counted as lost, until the first saved again. If that next
save was a conditional one of the same key, and a guardian brought the lost value back, that showed beside the value that had replaced it.

**Cause.** A copy waits for a later stream of the device whose facts it lacks, and dismisses those by descending from that stream's first fact. Only a user's
save began the stream, and a copy cannot descend from a write of its own key.

**Fix.** A device that finds a loss begins its later stream at once with a marker, if the identity has another device. A marker has no parents and no key.
The other devices go on just as they did after a user's save, so no rule of agreement changes.

**Tests.** `saves_behind_a_fact_that_both_devices_lost_return_without_another_save` and `a_copy_replaces_a_value_that_both_devices_lost_and_a_guardian_brings_back`.
Both fail without the marker.

**Cost.** One empty fact for each loss, in the log that the next save would begin. It counts as pending until it is acknowledged. A full journal gets none until it has room.
