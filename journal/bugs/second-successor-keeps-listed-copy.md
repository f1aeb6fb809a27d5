# A copy that a settled list names shows for good in the next successor
**Promise.** 845e4663's invariant ("A copy of a replaced value ends once the mark of the device that replaced it is settled"), P199. Minor: it takes wiped mailboxes, a metered link and `--partial` twice.

**Trigger.** As in that section's example, b copies a deleted value with `--partial`. Before it gets a's list, it abandons the former identity and joins a's next successor.

**Expected.** The value stays deleted. **Came.** Both devices show it, also after `succeed` on each.

**Cause.** A list takes effect only through a write in its own journal (`copying/outdated.rs:20`), and nobody writes in a former one. A pass neither reads nor copies the former journal's `kinfold:replaced`.

**Cure to try.** Let a pass count a former copy as replaced if the former journal's settled lists name its original.

**Repeats.** At least 3 of 3 on 45585851. `CONTROL=1` passes. The script needs `family.bash` beside it.

Found by the tester of successors (a model).

**Fix.** A pass heeds the former journal's firm lists, and takes them over. [The design and its costs](../accounting-by-hash.md).

**Test.** `a_list_ends_a_stale_copy_in_a_further_successor_too`. The case is in tools/cases/succession/.
