# On a full disk, `status` and `export` failed

Found by the tester of clients (a model).

**Cause.** A device checks its guardians' proofs only when it is asked about them, and wrote the result to the vault then. The first read of a value also stored the mark that the index is whole.

**Fix.** With under 256 KiB free, a read keeps the proofs in memory, and the mark waits for the next commit. Both can be found again from the store.

**Test.** `tools/cases/disks/full-disk-stops-export.sh`.

The finder's script also passes on ext4, and passed once on btrfs.

**Cost.** On such a disk, each `status` checks the proofs again.

**A view that had not been shown.** A read must bind such a view (R14), and failed if that did not fit. On a full tmpfs that hit about one such read in twenty, whenever the store's log had to grow.
Showing the view unbound could let it go back. A spare file that only reads may use up is a second mechanism for one case.

A device now binds the view in the commit that ends its wake, or that makes hearsay durable after 10 s. That is what a `status` at that moment would do, so R14 is unchanged.
Binding after each batch would have cost a write to the vault for each save of another device. The test is `a_disk_that_has_filled_since_the_last_wake_still_shows_what_that_brought`.

**Cost.** One write to the vault in a wake that settles another device's saves. After a lost data folder, the device waits for those saves even if its app had never read them.

**Amid a wake.** A commit for another reason, such as the device's own save, stored the new view unbound. All reads then failed for as long as the disk was full, also after a restart.
Now each commit binds the view that it stores. That adds no commit, and the vault's log takes the place of the second copy of the store's.

**What is left.** What a wake has brought waits up to 10 s for its commit. A read in that time must store it, and fails once if it cannot. The phone then opens again with the view that it had stored.
