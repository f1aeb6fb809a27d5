# A twin brings a deleted value back in a successor's successor
**Promise.** R20 ("A copy stands for its original"), P199. Plain use, no fault and no `--partial`. Also in 0.8.0.

**Trigger.** a and b copy the same saves at once, so the first successor has twins. b succeeds again before it has a's twins. The owner deletes or replaces those keys in the second successor. a joins.

**Expected.** They stay deleted or replaced. **Came.** Each key for which a's twin ranks first has the old value again, on both devices (5 of 12 in the first run).

**Cause.** A copy of a copy names only the twin that it was made from (`copying/placing.rs`, `Original::of(version.save)`). a shows the other twin, which is uncovered and not `known`, so it is copied as a new value (`copying.rs:231`). `note_replaced` allows for twins, and `copy_key` does not.

**Cure to try.** Count a former version as known or covered if a twin of it is, and do not end a hidden twin's copy. Or let a copy of a copy carry the first original's id.

**Repeats.** At least 3 of 3 on 45585851. `CONTROL=1` passes. The script needs `family.bash` beside it.

Found by the tester of successors (a model).

**Fix.** A copy of a copy also names the first original. Matching twins in the former journal would not do, since each device may hold only its own. [The design and its costs](../accounting-by-hash.md).

**Test.** `twins_are_one_value_in_a_further_successor_though_no_device_holds_both`. The case is in tools/cases/succession/.
