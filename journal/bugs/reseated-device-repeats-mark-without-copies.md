# A device that is added again saves its mark again, without the copies
**Promise.** 1462e276's invariant ("Those copies are settled once the mark is"), P203, P202. An acknowledged value is left on one phone only.

**Trigger.** The founder a is on a metered link, so its large copy and its mark have not left. b removes a and adds it again. a runs `succeed` between `accept` and its next wake. Found by a random history.

**Expected.** The copy is made again, or `abandon --former` is refused. **Came.** `succeed` copies 0 on both, b's `wait` says acknowledged, and `abandon --former` succeeds on both. b has no film and no orphan. Only a has it, as an orphan (its `wait` says so) that a recovery would not restore.

**Cause (by reading).** `save_again` (`node/owner/values/orphans.rs:146`) repeats each write made after the acceptance, also in `kinfold:copied` and `kinfold:replaced`. The repeated mark is an ordinary save, and does not descend from the orphaned copies that the pass relied on.

**Cure to try.** Never repeat marks or lists. Run a new pass from the new seat.

**Also.** In the control, the reseated founder is no longer seat 0, so `succeed` tells it to "run `succeed` on that device", and only `--partial` works.

**Repeats.** At least 3 of 3 on 45585851. `CONTROL=1` passes. The script needs `family.bash` beside it.

Found by the tester of successors (a model).

**Fix.** Nothing that a pass wrote is saved again, and `abandon --former` looks for each value whatever the marks say. The founder is known by its phone, and not by its seat. [The design and its costs](../accounting-by-hash.md).

**Test.** `a_device_that_is_seated_again_makes_its_copies_again`. The case is in tools/cases/succession/.
