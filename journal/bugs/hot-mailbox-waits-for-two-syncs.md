# On slow disks, a hot mailbox's round waited for two syncs of its twin

**Found by** the tester of rounds (a model), on the real programs.

**How it showed.** With writers on all three relays and syncs of 0.6 s, a wake took 5.4 s where it had taken 3.1 s, and some failed.

**Cause.** A twin whose digest differs replies `Has` after its sync, in the hope that offers have only crossed. A mailbox that changes during each sync never matches then, so the pull and its own sync followed anyway.

**Fix.** When such a late comparison fails, the mailbox is hot, and is told `Differs` at once. It cools after four of this relay's commits in which no digest has differed. Counting commits makes that as short or as long as the disk is quick or slow.

**Rejected.** Replying `Has` only while commits are quick. An overloaded relay would then pull for every crossed offer, and so get slower still. A fixed time of some seconds would keep each busy mailbox hot on quick disks too.

**Test.** `a_round_of_a_hot_mailbox_waits_for_one_sync_of_a_twin_and_not_for_two`. With syncs of 200 ms its wakes take 1.8 s, down from 2.4 s. There is no case, since only a time shows it.

**On the real programs.** These are wakes at the median, in runs of 45 s on a busy machine. The last column is a dev build.

| Each sync | Before `Has` | With it | With this fix |
| --- | --- | --- | --- |
| 0.3 s, one run | 1.4 s | 2.1 s | 1.5 s |
| 0.6 s, two runs | 3.0 and 3.4 s, and 4 of 57 failed | 3.1 and 3.3 s, and 14 of 33 failed | 3.7 and 3.8 s, and 11 of 40 failed |

So at 0.6 s something else is slower than it was. A mailbox that never cools does no better there, so it is not `Has`. Such syncs make all three relays [late](../who-serves.md), which is an untested guess at the cause.

**Cost.** A hot mailbox pulls where `Has` might have matched.
