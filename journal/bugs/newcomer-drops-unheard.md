# A newcomer erased its keys before it had told anyone

Case: newcomer-drops-unheard. Found by the tester of thefts (a model), on 9aba19a7.

**How it showed.** A newcomer confirmed a change and ran `resign --drop` once. The change seated it as healthy, and a later recovery stayed at 2 of 3.

**Cause.** A phone owed notice only for a seat in the roster that it held. A founding guardian that had not synced had the same fault, and so had a guardian that was being seated afresh.

**Fix.** A phone that may still be seated keeps its keys and refuses the change. It drops them once the change has lost, or once it has given notice from its new seat. A second call still drops them at once.

**Tests.** `a_newcomer_that_is_to_drop_its_copy_has_the_change_refused_first`, `a_change_that_a_guardian_has_accepted_wins_and_its_dropping_newcomer_then_says_so`
and `a_founding_guardian_that_drops_its_seat_before_its_first_wake_says_so`.

**Cost.** None for a save. Such a newcomer keeps its copy for a few more wakes.

**Given up.** Dropping as soon as the refusal is out. A change that was accepted wins all the same, and its commit erases the refusal.
Waiting for a later commit, as a plain `resign` does, failed `every_walk_has_a_way_out`: a phone whose acceptance was never used waited for good.
