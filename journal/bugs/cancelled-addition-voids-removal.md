# A cancelled addition voids its phone's removal

Found by the tester of cancels and disks (a model). 0.8.0 has it too.

**How it shows.** The owner adds a tablet and syncs, asks to remove it, and cancels the addition. The removal is refused, the addition wins, and the tablet reads later saves.

**Cause.** With the addition out of the queue, the removal comes first, and finds no such device.

**Fix.** While any proposal would seat that phone, its removal is taken, and waits for the epoch's end. That also holds if the cancel came first, or if another device made the proposal.

**Tests.** `a_removal_follows_a_cancelled_addition_that_wins_all_the_same`, and the case in tools/cases/seats/.

**Cost.** Later operations wait behind it for that one commit, which needs no yes.
