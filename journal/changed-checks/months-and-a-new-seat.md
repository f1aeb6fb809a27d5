# `months` and a guardian's new seat

`waits_end` has guardians say yes only if R17 demands it. It knew of one such leaver: a lost phone that is a guardian no more. It compared phones by name, and so missed the old seat of a guardian that was seated afresh.
That seat [never clears a wait](../bugs/newcomer-reviews-before-it-hears.md), so the new guardians must ask.

The story now also gives yeses if a deal has re-seated a guardian's phone during a wait that is still open. It reads this from the commits, and not from what the device asks for.
The 130 days, the workload and the demand that every replaced value goes are unchanged. [Seed 34000113](../bugs/replaced-value-is-never-dropped.md) showed the need. With this change alone, 6ebbfb12 draws the same story and passes, after three yeses.

**Second reader** (a model): looser. The reason is real, but the exemption is wider than the reason, and the manual did not have it.
That a newcomer asks after its own old seat was decided before this seed, but only the journal says so. The manual of 6ebbfb12 names only a leaver that is lost (`guarantees.md`), and today's does too.

- After one new seat amid a wait, every guardian says yes to every release for all 130 days. That includes later compactions, which no leaver can bar, and rosters in which the guardians who stayed are a quorum. So such a story no longer catches a compaction that needs a yes without cause, or a sound leaver that fails to clear a wait. The older exemption for a lost leaver is as wide.
- This seed shows it: 6ebbfb12 passes the new story, though it has [the second cause](../bugs/replaced-value-is-never-dropped.md), which is a bug. That was fixed and has its own test, so the change was not made in place of a fix. The third cause is neither fixed nor in the manual, and the same yeses cover it.

To mend it, let only guardians that were seated during a wait say yes, only to a release of that wait, and only if the others are no quorum. Name the old seat, and a change after the wait is over, in that row of `guarantees.md`.

**Mended,** for both kinds of leaver. A guardian says yes only to a release that ends a wait from before its seat, and only if the sound guardians who have stayed since then are no quorum (`needed_newcomers`). The row of `guarantees.md` names the old seat, and a change after the wait.

With this story, 7bd23392 passes that seed after three yeses. Today the seed draws another story, and none of the seeds 0 to 39 with cells has a mute leaver amid a wait.

**Still looser.** Those yeses do not ask why the newcomer doubts, so beside a mute leaver they still cover a sound one that fails to clear the wait, and the third cause. A lost leaver counts even if it left before that wait. A story that has asked for its compaction still has everyone say yes.

**Second reader** (a model), of the mending: stricter than 33531462. The same stories give yeses, but fewer guardians do, and to fewer questions. `needed_newcomers` tries every epoch, so the question's own waits are what narrow it. The demand that every replaced value goes is unchanged.
