# Twins remember how far each disk has come

**Problem.** Two faults let a cell say "caught up" without a confirmed save, and never notice.

- Both disks that had the save came back old, while the third relay was away.
- A second machine ran with a relay's key and became sure. The first then came back, still sure, and confirmed saves with one twin that the second and the other twin answered without.

In both, somebody still knew: the twins had seen a later state of that site's disk.

**Decision.** A sure relay raises its disk's **milestone** when it becomes sure, and after each tour that follows a change, so about once a minute. It tells its twins once that is synced. They save it with their own next one, and say it back after each greeting.

| A relay hears of a later milestone of its own, and | It |
| --- | --- |
| Is unsure, and that twin knows nothing against the third | Goes on as before. Catching up with both mends one old disk. |
| Is unsure, and that twin has found the third's disk old too | Counts as new. So does the third, and the two write off what may be lost. |
| Has been sure all along, and so is that twin | Works with no twin until it is restarted, and says why. |

The rule only ever takes certainty away, so rounds and their model are unchanged.

| Option | Verdict |
| --- | --- |
| Any old disk counts as new, as a copied folder does | Simpler, but one old disk and one twin's restart would then put the whole cell out of date, though nothing is lost. |
| Twins turn away a run that another has replaced, as first proposed | It mends only the second fault. And a double that never got further than one greeting would lock out the real machine. |
| Make such a run unsure | It would still confirm saves, since a doubted round does. |
| Compare what the disks hold | The third may hold goods that were never confirmed, so having more than both shows nothing. |
| A milestone in each round | A second row in each sync, and the third would have to sync it too. |

**Cost.** Two small syncs on each relay for each tour that follows a change, and about 12 bytes after each greeting. The disk's note grows, so the first release with cells takes a disk that is given back to it for a new one.

## What nobody can notice

**Two disks from after the third had left,** or from the minute or two before. Take the history in which that save never came. All three disks and the third's memory are the same in both, and there the cell must answer.
Only phones differ. The writer [says `Had`](heads-with-a-stamp.md) at its next wake, which opens a gap, and gives the save again. So does any member that has fetched it. A reader that comes before those is told that it has caught up.
(`known_issue_a_save_is_missed_though_both_disks_that_had_it_come_back_old`)

**A second machine that reaches only B, while the first reaches only C, and B and C are cut apart.** B sees just what it would if A had got an empty disk and C had died, and then saves must go on.
C and the first machine see just what they would if B had died, and then answers must be current. No message crosses between the two pairs, so no rule does both and is right here.
(`known_issue_a_save_is_missed_though_two_machines_with_one_key_each_reach_one_twin`)
