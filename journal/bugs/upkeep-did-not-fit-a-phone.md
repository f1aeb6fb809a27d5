# Compaction needed more room, time and memory than a phone has

Cases: compaction-needs-room-for-copy, weekly-look-outlasts-wakes and weekly-wake-grows-with-history. Found by the testers of a phone's disk, of overload and links,
and of months and years (models).

**How it showed.** A guardian with 15 MB free could not drop 1.5 MB of a journal of 30 MB, and then synced no journal at all. A device with 150,000 keys was killed in the
same step of every wake. An idle wake took 24 bytes of memory for each write that there had ever been.

**Cause.** A release rewrote all its runs in one commit. The survey read the whole index in one step, and collected every replaced write before it left out the released ones.

**Fix.** Both are steps of upkeep now, with a commit after each. A release rewrites about 1 MiB of runs in a step. The survey saves its place and its finds in rows, which is
sound because what was replaced stays replaced. A check fails or passes only by a survey that began after the compaction's heads were settled. Released writes are skipped as they are read.

**Test.** `a_long_survey_and_a_large_release_go_on_in_steps_through_restarts`.

**Cost.** A disk sync for each step, and rows of about 10 bytes for each replaced write while a survey is under way. `space` and `compact` still read the index at once.

**What the steps broke.** history-lists-half-dropped-value, found by the tester of relays and full journals (a model). Between two steps, history listed a value whose
first chunks were gone, because it looked only at the last fact. It now looks at the first chunk too, which costs one chunk's read for each large value once anything
was released. Test: `history_lists_no_value_that_a_release_has_half_dropped`.

## A survey still took 64 bytes for each replaced write

Found by reading. Within the default quota that could reach over 100 MB (P5).

**Fix.** A survey keeps the replaced, the needed and the released positions as bitmaps, and sums the lengths as it reads. If a replaced write shares a position with a
needed one, as in a forked log, it reads the index a second time for exact sums. Each step saves the bitmaps, in place of its finds.

**Tests.** `a_survey_holds_bits_for_replaced_writes_however_they_are_scattered` was the expected failure. It now measures bytes, and mixes live writes among the replaced.
The test of steps above saw a step by the number of the survey's rows, and now by their contents.

**Cost.** About 4 bits for each fact remain, which the quota bounds to 2 MiB. The sums that time a compaction go by what waited at each step, so one may come a look early or late.
