# A restore into a draft with many lost saves

`a_backup_fills_a_draft_that_has_lost_the_saves_of_many_sittings` demanded a restore that [left the draft unable to save](../bugs/restore-that-does-not-fit-abandons-draft.md). It was never released.
Its replacement demands a refusal that names the way out and keeps the draft, and then a restored draft that takes every save.
