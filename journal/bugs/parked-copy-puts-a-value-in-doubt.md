# The copy of a parked save puts its key's next value in doubt (open)
- **Found by:** the hostile simulator, `fleet hostile --cells --kind renames --seeds 21` at c708ca68. Cells play no part, but draw this story.
- **Promise:** R20, a device copies each firm value.
- **Came:** a damaged device showed three firm values of one key, and its successor only two. The third, which was acknowledged, was an orphan. No bytes are lost, and the owner can keep it.

## Cause

`Copying::plan` (successor/planning.rs) takes a device to be *behind* if the successor names a save of the key that the former journal's index lacks. It then doubts each value that is not accounted for.
That is meant for a device that joins. But the index also lacks a save that is parked behind damage.

A key outside batches is planned once, before anything is copied. One in a batch is planned afresh for each value. So once the pass has copied the parked save, it takes that copy for another device's, and sets the remaining values aside.
A print of each plan in the seed showed `is_behind` turn true at just that step.

The successor's code has not changed since 6ebbfb12, so this is older than that commit. No earlier release was tried.

In the seed the orphan happened to be the better answer: an acknowledged rename had moved that value, and the damage had taken the rename. The test has no such rename.

## Cures

| Option | Verdict |
| --- | --- |
| Count each parked value as held | Rejected. A device that joins has lost facts below its parked save, and one of them may have replaced a value that it still shows. Another device's copy of that save rightly makes it doubt. |
| Leave out of `is_behind` the copies that this phone has written | The likely cure. It was not built: a pass that is cut short, and a disk that is put back, need a model check first. A mistake there brings a replaced value back, which is worse than an orphan. |

## Test

`known_issue_a_successor_shows_a_batchs_value_beside_a_parked_one` in tests/node/repairs/successors.rs. Its control, with the value saved outside a batch, passes. The simulator's check is unchanged, so the seed still fails.
