# A value in doubt outlives its replaced copy

**Found by** the seeded storms of [the successors' rules](../accounting-by-hash.md).

**How it shows.** One device sets a value aside. On another, the owner replaces its copy. The orphan stays listed, and `wait` fails until she discards it. Reads are right.

**Cause.** Only a list or the former journal ends a doubt unasked. A save in the successor does not.

**Why it is open.** Three rules for discarding it were weighed, and none was built. A wrong one loses a value, and this bug costs one command.

| Discard it once a settled write | Why not |
| --- | --- |
| descends from its copy | So does the write that takes the copy back, and every save after that. The owner never saw the value there. |
| does, and descends from no end of that copy | A compaction drops ends, and a delete in the spare log names no pending one. |
| does, and does not descend from the value in doubt | That misses each save made after the two devices have met, and has the same flaw in the spare log. |

**Test.** `known_issue_a_value_in_doubt_goes_once_the_owner_has_replaced_another_devices_copy`.

**Since 0.10.0.** A pending write sets no value aside, and a doubt ends once the owner's settled save has replaced a copy of its value that no pass had ended.
