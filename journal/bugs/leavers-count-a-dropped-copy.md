# Leavers let go on the word of a guardian that had failed since

Case: leavers-count-a-dropped-copy. Found by the tester of thefts (a model), on 9aba19a7.

**How it showed.** Three newcomers took over, and one dropped its copy on the same day. After 30 days the leavers dropped theirs, and an acknowledged save was on two guardians.

**Cause.** A leaver counted each stance that had ever taken over. It also let go when its 30 days ended, without fetching what had been said while it slept.

**Fix.** A leaver counts no guardian that [has failed](../failed-seats.md) or says that it lacks facts. Its 30 days begin again when it next sees a quorum, and it fetches from the home before it lets go.

**Test.** `leavers_count_no_guardian_that_has_failed_since_it_took_over`.

**Cost.** None for a save. A leaver that stays offline keeps its copy, and so does one whose ward has lost its quorum. `resign --drop` ends that.
