# A read error ended the vault's log

**Case:** `tools/cases/disks/read-error-after-power-cut-costs-seats.sh`, also with `UNWRITTEN=1`. **Found by** the tester of vaults (a model).

**How it showed.** After a power cut, one opening could not read the vault's log. It succeeded, and the phone lost every seat, or a returned save without a word.

**Cause.** A failed read counted only if the file's name said that more was to come. But a save did not sync the name, so after a cut the name was five entries behind.

**Fix.** The log ends only at a block that shows the end: one that was never written, or that an earlier log left. If neither half has such a block and one cannot be read,
the load fails, whatever the name says. [The name is now synced too](unsynced-name-hides-a-copy.md).

**The same mistake elsewhere.** Any error of `statx` or of the `ioctl` for the generation counted as "this platform does not tell". A copy on a reused inode then passed.
Now only the errors that mean an unknown or forbidden question do.

**Tests.** `a_log_that_is_ahead_of_its_name_does_not_end_where_it_cannot_be_read`, and `a_question_that_fails_is_not_taken_for_one_that_the_platform_lacks`.

**Given up.** Failing for good. One power cut can leave both cells of a new entry unreadable until they are written again, and the phone would never open.
So that place is given up like any bad sector, but only if every finished write has had its name synced, and the log reaches the name.
`a_cut_that_leaves_both_cells_of_a_new_entry_unreadable_costs_only_time` shows that.

**Cost.** Such a cut now fails calls for two minutes. If it happened under 0.8.0, and this release is the first to open the vault, calls fail until the cells can be read.
