# Deleting many segments at once runs out of files

**Found by** the last tester of cells (a model).

**How it showed.** Under a limit of 128 files, a ban freed 140 segments. The relay could not accept connections, and twice opened its disk again.

**Cause.** A segment's file is opened before it is deleted, so that readers can finish, and stays open while the segment lives. A cleaning held all that it emptied or deleted until its end.

**Fix.** It lets go of each as it deletes it. **Test:** the case `mass-deletion-runs-out-of-files`, which still failed while only one of the two lists was dropped. There is no quicker test.
