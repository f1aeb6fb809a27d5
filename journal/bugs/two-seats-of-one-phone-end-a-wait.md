# A guardian's old and new seats both shortened a wait

Suspected by a reader of 0.8.0 (a model), and shown by its fixer (a model) on real nodes in memory.

**How it showed.** Two guardians counted a month too fast, and one of them got a new seat. An identity was then deleted on the first of its 30 days.

**Cause.** A quorum's word shortens a wait, and a leaver's word counts. That phone was both a leaver and a guardian.

**Fix.** `Waiting::hear` counts phones, and not seats.

**Test.** `a_guardians_old_and_new_seats_count_once_towards_the_end_of_a_wait`. **Cost.** None.
