# A device that slept through a removal ends acknowledged copies for an orphan's sake
**Promise.** R20 ("gets every value that its devices hold"), P63, P25. LOST DATA. Also in 0.8.0.

**Trigger.** A stolen c deletes `note` and overwrites `pin`. b hears that, and no guardian does (the mailboxes are wiped). a's removal of c commits, so those writes are orphans. a succeeds, its copies are acknowledged, and it abandons the former identity. The former mailboxes are lost again, with the former guardians gone. b joins.

**Expected.** The acknowledged copies stay. **Came.** With nobody asked, `note` is gone and `pin` is only the thief's, on both devices. No orphan is listed.

**Cause.** b's former journal is an epoch behind, so it takes the orphans for pending saves, and its unasked pass ends the copies (`node/owner/copying.rs:210`, `copy_key`). The invitation's claim names the later epoch, but `awaits_former` and `knows_of_gap` (`node/former.rs`) never compare it with the chain held.

**Cure to try.** While the held former chain is behind `claimed.epoch`, let another seat's unsettled write end nothing and list nothing: copy it beside the others, or set it aside.

**Repeats.** At least 3 of 3 on 45585851. `CONTROL=1` passes. The script needs `family.bash` beside it.

Found by the tester of successors (a model).

**Fix.** Only a settled write, or the copying phone's own, ends or lists a value. Comparing epochs would have missed a removal that the founder had not heard of either. [The design and its costs](../accounting-by-hash.md).

**Test.** `a_device_that_has_missed_a_removal_ends_no_copy_for_the_thief`. The case is in tools/cases/succession/.
