# With slow disks the door stayed at 64 questions

**Found by** the tester of the fixes to cells (a model). [The narrower door](cell-stays-down-after-a-burst-of-redials.md) had caused it, and no release had it.

**How it showed.** With syncs of 650 ms, 6 to 10 of 60 guardians failed a wake of 20 s. On 1f96463d all caught up in 6 s.

**Cause.** The door narrowed after any wait of a second. It took a slow disk, which takes no longer for more questions, for an overload.

**Fix.** Only a question that runs out of time narrows it.

**Tests.** `after_late_rounds_the_door_lets_few_wait_and_widens_again_in_a_calm`. Only the tester's script was seen to fail. It demands a time, so it is not in CI.

**Left.** Where rounds are late because of the disk alone, the door still narrows for no gain. With 6,000 uploads on a slow disk, its first form let about 20 phones catch up, where about 200 had before. That was not measured again.
