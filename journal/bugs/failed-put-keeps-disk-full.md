# A put that did not fit kept the disk full

**Case:** failed-put-keeps-disk-full. **Found by** the tester of a phone's disk (a model).

**How it showed.** After a put that was larger than the free room, the disk stayed full, and soon no save or sync worked.

**Cause.** Pages are written past the file's end before their commit, and nothing cut them off after a failure.

**Fix.** The opening after a failure cuts the file back to its last checkpoint. And a commit for which the log has no room becomes a
checkpoint, since the tree's file may have free blocks. A sweep of disk sizes then showed 8 KB in which the disk filled just after a
spool's commit, so that deleting the spool had no room and even reads failed. A checkpoint that adds rows now leaves 32 free blocks in the file.

**Tests.** `faults::rows_can_be_deleted_when_the_file_cannot_grow`, `faults::pages_that_did_not_fit_give_their_room_back` and `faults::a_commit_goes_to_the_tree_if_the_log_has_no_room`.

**Cost.** 128 KiB in a store of over 1 MiB. The room of a spool that was committed serves saves at once, and goes back to the disk in the next wake.
