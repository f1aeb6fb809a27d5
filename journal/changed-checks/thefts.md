# Checks that changed with the cures for thefts

| Check | Change | Why it is as strict |
| --- | --- | --- |
| The simulator's `words` | A closing may leave out a fact that its guardian had receipted, if the author left with that epoch and a quorum of the others has closed it without that fact. | That is [the new R9](../closings-after-a-removal.md). Such a fact can never be acknowledged, and the checker works it out from the wire alone. |
| The survival model | A late guardian closes with each quorum of the closings so far as its commit. | It visits the closings that the new rule allows, and requires the same. |
| The three tests of a recovery past a film | They are two, and share a set-up that asserts the recovery's end. | The recovery now ends in each, so they also require the base's acknowledgement, by a settled read of the film. |
| `a_proof_from_after_a_copy_reported_the_seat_lost_outweighs_that` | It no longer calls `check_health`. | The device must now challenge by itself. |
| `a_mark_that_rests_on_an_orphan_excuses_no_lost_former_journal` | Removed with [the undone rule](../upheld-facts.md). | It needed an orphan below a settled mark. That copy now settles with the mark. |
| `a_thiefs_delete_is_not_firm_though_a_sleepers_save_has_settled_it` | It is expected to fail. | It is not as strict: it shows the bug that is open again. |
