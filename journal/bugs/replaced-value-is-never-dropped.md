# A device still held replaced values after 130 days

**Found by** the hostile simulator: `--cells --kind months --seeds 34000113`. It failed at ffa99de1 with two values, and at 7bd23392 with six. No answer was wrong.

**What happened.** The owner asked for a compaction, and a guardian was put back from a copy in the same second. On day 31 a guardian change replaced two guardians, and gave that one a new seat.
The three new seats each needed a yes for that wait, so the device showed its code from then on. Nobody answered. Each later compaction gave way to that question for 14 days, and the last one missed the 130 days.

**Causes.** There were three, and the first alone was enough.

1. A guardian's old seat is a leaver that can never speak, so [the newcomers must ask](newcomer-reviews-before-it-hears.md). The story had people say yes only for a leaver whose phone had gone, so it [demanded too much](../changed-checks/months-and-a-new-seat.md).
2. One leaver had slept since before the wait, and heard of it together with the change. Only a seated guardian reviews a wait, and one that is not reviewed counts as barred. So this sound leaver said nothing, and dropped its copy.
3. The change came a day after the wait was over. A newcomer then asks whatever its leavers say.

**Fix,** of the second. A leaver reviews a new wait as it would have from its seat. R17 is unchanged: in its model, each guardian from a wait's start begins with that review.

**Test.** `a_leaver_that_hears_of_the_wait_only_with_the_change_still_clears_it`.

**Cost.** Such a leaver keeps its copy for one more wake.

**Left.** The third only costs a question. The leavers' words may make that doubt needless, but no model has shown it.
