# A cancelled addition voids its phone's removal

Found by the tester of cancels and disks (a model). 0.8.0 has it too.

**How it shows.** The owner adds a tablet and syncs, asks to remove it, and cancels the addition. The removal is refused, the addition wins, and the tablet reads later saves.

**Cause.** With the addition out of the queue, the removal comes first, and finds no such device.

**Open.** No cure has been tried yet. [Its sibling](withdrawn-addition-voids-removal.md) names one. The case is in known-issues/cases/theft/.
