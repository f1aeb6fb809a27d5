# A restore that just did not fit abandoned the phone's empty draft

- **Found by:** a model. It was a known issue.
- **Showed:** if a backup's values fitted the quota and their facts did not, `restore` answered `full`. The phone's empty draft and its acceptances were gone.
- **Cause:** the check beforehand counted only the values, and no save can be undone.
- **Fix:** a restore [weighs each fact exactly](../a-drafts-backup.md) as it reads the file, and refuses before it saves (9aaeba79).
- **Test:** `a_backup_that_just_does_not_fit_leaves_an_empty_draft_alone`, which was expected to fail.
- **Cost:** each write is encoded once more, which was not timed.

**Later.** A draft that had lost its data folder was still abandoned, since each restored write also lists the lost saves of its key, and those lists were not weighed.
If the lost saves came from over 32 sittings, the first such write was refused, and the draft was abandoned whatever the quota.
A restore now weighs each key's real list. Where the lost saves are too many to list, it refuses before it has saved anything, and says to abandon the draft.
The first try left them unlisted. The tester of that change (a model) found that the restored draft then refused every plain save of those keys.
Never listing them would be simpler, but then any old folder that came back would double every key.
The tests are `a_backup_that_just_does_not_fit_leaves_alone_a_draft_that_has_lost_its_folder` and `a_draft_that_has_lost_the_saves_of_many_sittings_is_told_to_begin_afresh`. Each key's list is worked out twice more, which was not timed.
