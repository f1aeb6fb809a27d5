# A script that a test replaced, and the ids of simulated planners

A second reader (a model), who wrote neither change, judged both. It did not run the old script.

## The script `lost-receipt-keeps-lost-photo-named`

**Change.** `the_receipt_of_a_guardian_that_has_lost_the_photo_too_fails_no_later_wake` replaced it. The script wanted `sync` to pass on the owner, another guardian and the wiped guardian. The test wants only the first two.

**Verdict: the script was wrong, but the test left a gap.** The wiped guardian's vault remembers a receipt for a fact that it lacks, so by R14 it is behind and signs nothing.
R14 names no exit code, but "caught up" would be a wrong answer. Its way out is a new seat.
The test demanded nothing of that guardian while the photo was lost. Since this reading, its wake must end with exactly `Missing`. It must still pass once the photo is back.

**Looser.** The test runs no real programs, and does not follow the script's 41 days. **Stricter.** It adds a lost seat, a later save and the photo's return.

## A new planner id at each start of a simulated relay

**Change.** The id came from the wall clock's second and the boot. It now also comes from a count of the relay's starts.

**Verdict: sound.** A real relay draws its id at random when it starts to push. A simulated one that restarted within a second kept its id, and so took the marks from before its crash for its own.
The crash test keeps its faults, times and demands. Two real starts draw the same id once in 2³², and the mark is then found when it is a minute old.
