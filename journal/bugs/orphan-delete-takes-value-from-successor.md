# A value under a pending write that becomes an orphan is never copied
**Promise.** R20 ("gets every value that its devices hold"; "whoever holds a mark holds a copy of each value that it covers"), P199, P203, P63. LOST DATA. Also in 0.8.0.

**Trigger.** A stolen c deletes `note` and overwrites `pin`. a hears that, and no guardian does (the mailboxes are wiped once). b's removal of c commits, so those writes are orphans, and b shows both values as acknowledged. a runs `succeed` before its next wake.

**Expected.** b's pass, or a's second `succeed` after it has heard of the removal, copies both values. **Came.** Both copy 0, `abandon --former` succeeds on both without `--partial`, and the successor has neither value, not even as an orphan.

**Cause.** A mark covers positions, but what it found replaced rested on a pending write. When that becomes an orphan the covered value is current again, and `copy_key` returns early (`node/owner/copying.rs:215`).

**Cure to try.** For a key with an orphan, copy a covered current value that has no copy in the successor's history, and count it in `is_all_copied`. Or have the first pass set aside a settled value that only another seat's unsettled write replaces.

**Repeats.** At least 3 of 3 on 45585851. `CONTROL=1` passes. The script needs `family.bash` beside it.

Found by the tester of successors (a model).

**Fix.** A mark no longer spares a pass any value, and another phone's pending write replaces nothing for good. [The design and its costs](../accounting-by-hash.md).

**Test.** `a_value_that_only_an_orphan_had_replaced_is_copied_though_a_mark_covers_it` and the next two. The case is in tools/cases/succession/.
