# `months` and a guardian's new seat

`waits_end` has guardians say yes only if R17 demands it. It knew of one such leaver: a lost phone that is a guardian no more. It compared phones by name, and so missed the old seat of a guardian that was seated afresh.
That seat [never clears a wait](../bugs/newcomer-reviews-before-it-hears.md), so the new guardians must ask.

The story now also gives yeses if a deal has re-seated a guardian's phone during a wait that is still open. It reads this from the commits, and not from what the device asks for.
The 130 days, the workload and the demand that every replaced value goes are unchanged. [Seed 34000113](../bugs/replaced-value-is-never-dropped.md) showed the need. With this change alone, 6ebbfb12 draws the same story and passes, after three yeses.
