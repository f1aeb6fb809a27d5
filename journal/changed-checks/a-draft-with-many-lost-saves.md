# A restore into a draft with many lost saves

`a_backup_fills_a_draft_that_has_lost_the_saves_of_many_sittings` demanded a restore that [left the draft unable to save](../bugs/restore-that-does-not-fit-abandons-draft.md). It was never released.
Its replacement demands a refusal that names the way out and keeps the draft, and then a restored draft that takes every save.

`only_what_a_peer_brings_under_the_seats_own_key_costs_another_journals_seat` used a draft as its other journal, and [a draft is now spared](../bugs/known-snapshot-keeps-other-wards-seats.md). It uses a second ward, with the same demands.

**Second reader** (a model): neither former test was in 33531462, so no check of that commit is looser. `a_backup_that_just_does_not_fit_leaves_an_empty_draft_alone` takes the same steps through a shared function.
The replacement demands the refusal, the kept draft, equal values and a later save of each key. The test of a proof still has both outcomes for the other seat.
