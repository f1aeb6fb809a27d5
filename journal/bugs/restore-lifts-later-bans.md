# `restore` lifts each ban that is newer than the backup, and erases it from the copy too

**Promise.** P130: a ban lasts until `--lift`. P250 says only that `restore` "puts back the bans", so this is a gap in an earlier fix for 0.9.0 and no regression.

**Trigger.** Backup, ban, the cell is wiped, `restore`.

**Expected.** Still banned, as after `init` alone (the control). **Came.** The banned journal syncs with exit 0, `restore` says nothing, and `service.key.banned.service`, the last record of the ban, is empty.

**Cause.** operator/backup.rs: `init` puts the bans back, `cell.empty` deletes them again, and `merge_lists` overwrites the copy (operator/lists.rs:21). By the code `restore --lost` does the same to the sound cell's bans.

**Repeats.** Every run; the control passes.

**Cure to try.** Keep the bans that the cells have after `init`, or at least name each one that is lifted.

Found by the tester of failovers (a model).

**Fix.** `restore` adds the bans that stand to each partition before it opens that. If it is killed, the next `init` takes those of the closed partition from the copy.

**Test.** `a_ban_outlasts_a_wipe_but_its_copy_undoes_no_lift`.

**Cost.** A restore no longer undoes a ban. That takes `--lift`.
