# The orphans of several devices filled a journal for good

P50, P51, P318. A thief with b adds two phones, and each saves 0.9 quota (or the owner loses three devices with backlogs). One guardian gets that before the removals, so all become orphans and reach a.
After `orphans --discard`, two compactions and 100 days, `list` is empty, 3.7 of 2 MiB are used, 0 are reclaimable, and `put note x` exits 6. 2 of 2. Base passes: its holders took only 9/8 of a quota.
Cause: orphaned.rs:34 `used_bytes` exempts at most one quota, and orphans are never freed, while `fits_allotment` (room.rs) now admits up to 9.
Cure to try: exempt all orphans, or one allotment for each removed seat, or let compactions free dismissed orphans.

Found by the tester of successors and room (a model).

**Fix.** One quota of orphans is exempt for each seat that has left, up to 7. Counting every seat but one was tried first: it exempted more than `an_orphan_for_which_others_have_no_room_fails_no_wake` allows. The holders' bounds are unchanged, since the allotments cover those.

**Test.** The case, in tools/cases/space/.
