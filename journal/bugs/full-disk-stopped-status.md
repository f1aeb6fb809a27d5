# On a full disk, `status` and `export` failed

Found by the tester of clients (a model).

**Cause.** A device checks its guardians' proofs only when it is asked about them, and wrote the result to the vault then. The first read of a value also stored the mark that the index is whole.

**Fix.** With under 256 KiB free, a read keeps the proofs in memory, and the mark waits for the next commit. Both can be found again from the store.

**Test.** `tools/cases/disks/full-disk-stops-export.sh`.

The finder's script also passes on ext4, and passed once on btrfs.

**Cost.** On such a disk, each `status` checks the proofs again.

**What is left.** A read must still bind a view that it has not shown before (R14), and fails if that does not fit. `export-stale` binds none.
On a full tmpfs that hit about one such read in twenty, whenever the store's log had to grow. The test is `known_issue_a_disk_that_has_filled_since_the_last_wake_still_shows_what_that_brought`.
Showing the view unbound could let it go back. A spare file that only reads may use up was not built.
