# A metered guardian judged the old epoch's closings by the new threshold

Found by a reader of the code (a model), and then shown on whole nodes.

**How it showed.** A change went from 4 of 6 to 3 of 5, and one of its four closings named a fact that the others lacked. A metered guardian that had lost its data folder did not fetch it again.
Had that fact been lost, the take-over would have waited for this guardian's late closing until it was on Wi-Fi.

**Cause.** `is_awaited_while_behind` took three safe closings for enough. A take-over needs a quorum of the old guardians.

**Fix.** It uses the threshold of the epoch that was closed, as `lacks_closings` does.

**Test.** `a_metered_guardian_judges_the_closings_of_a_guardian_change_by_the_old_threshold`.

**Cost.** None for a save.
