# Values deleted to make room come back after a pass that ended with `full`
**Promise.** R20 ("A value that was replaced or deleted stays so"), P199, P20. No fault: it follows the documented remedy, "Delete some values".

**Trigger.** A repeated `succeed` copies three values and then ends with `full` at a film. The owner deletes two, replaces the third, and compacts to get the room. Then the second device joins.

**Expected.** Only the film is copied. **Came.** Both deleted values are back, and the old PIN stands beside the new one.

**Cause.** A failed pass leaves copies and no mark, so only the copies' history (`rely_on_copies`, `node/owner/copying.rs`) says that they were made. The compaction drops them: `copying/twins.rs` waits only for seated devices, and not for a mark that covers the originals. The same device's next `succeed` did not bring them back. A device that fetches the compacted journal afresh does.

**Cure to try.** Compact no copy until a settled mark covers its original.

**Repeats.** At least 3 of 3 on 45585851. `CONTROL=1` passes. The script needs `family.bash` beside it.

Found by the tester of successors (a model).

**Fix.** A compaction drops a copy only once a settled tally names its original. Waiting for a mark instead would keep the deleted values in a journal that is too full for the pass to end. [The design and its costs](../accounting-by-hash.md).

**Test.** `a_copy_from_a_pass_that_was_cut_short_stays_deleted_after_a_compaction`. The case is in tools/cases/succession/.
