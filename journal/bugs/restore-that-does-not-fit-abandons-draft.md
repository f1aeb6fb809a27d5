# A restore that just did not fit abandoned the phone's empty draft

- **Found by:** a model. It was a known issue.
- **Showed:** if a backup's values fitted the quota and their facts did not, `restore` answered `full`. The phone's empty draft and its acceptances were gone.
- **Cause:** the check beforehand counted only the values, and no save can be undone.
- **Fix:** a restore [weighs each fact exactly](../a-drafts-backup.md) as it reads the file, and refuses before it saves (9aaeba79).
- **Test:** `a_backup_that_just_does_not_fit_leaves_an_empty_draft_alone`, which was expected to fail.
- **Cost:** each write is encoded once more, which was not timed. A draft that has lost its data folder can still be abandoned.
