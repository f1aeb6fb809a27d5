# A vault's file came back, and was taken for the newest

**Cases:** hard-linked-vault-two-commits, hard-linked-backup-unnoticed, linked-vault-goes-back-one-write, old-vault-copy-unnoticed.
**Found by** the testers of rival commits and of upgrades (models).

**How it showed.** A guardian that was put back from a `cp -al` snapshot signed again, and two recoveries won. A plain copy of a vault
of 0.5.0 passed as the original, and a settled value went back.

**Causes.**

1. A vault that outgrew its file got a new one. The old file stayed whole behind any hard link, with a mark that still fitted it.
2. A slot that was any distance ahead of the file's name was taken for a store that had been cut short.
3. Format 1 marks the file's birth, or else the lock's time. Where the two were equal, a copy on the same inode matched the lock's.

**Fixes.**

1. The file grows in place, and is never replaced while it is the original. So every link to it has the newest blob. That holds too
   once it has been taken for a copy: the blob with the lost seats goes into the same file.
2. A slot that is more than one ahead of the name is a copy.
3. The file's format rises to 3 at the first opening, and the folder's lock then becomes three bytes long. A slot of an older format
   beside such a lock is a copy. A snapshot of hard links shares the lock, so this also finds a file that 0.6.0 had replaced. Before that, where 0.5.0 could
   have marked the birth, the lock's time counts only for a file that was written at least 40 ms after it was born.

**Tests.** In `tests/disk/vault.rs`: `a_hard_link_never_brings_an_older_blob_back`, `a_link_to_a_file_of_format_2_that_was_replaced_is_a_copy`,
`a_copy_of_format_1_is_noticed_on_the_same_inode_and_beside_the_same_lock` and `a_file_that_is_replaced_while_it_is_open_takes_no_blob`.
The set-up of the older test of format 1 now lets 60 ms pass between a file's birth and its write.

**Cost.** A vault of 0.5.0 is taken for a copy if the system began to tell birth times after its last write, and that very write had made the file.

Opening a hard-linked snapshot also cost the live phone its seats, and this page said that no safe fix exists. It had overlooked the folder: see
[vault-folder.md](../vault-folder.md). That remains only for a snapshot that is upgraded before its original.

**Given up.** Wiping the replaced file leaves it whole if the phone is killed just after the rename.

**Left.** A link to a file that 0.6.0 had already replaced passes if it comes back before the upgrade, or without its lock, and that
file was not written twice after the link was made. Nothing on the disk then differs from a sound home
(the first case was [fixed later](snapshot-upgraded-first.md)). No fix seemed possible: the file has the inode, the birth, the bytes, the name and the one link that it
would have if 0.6.0 had stopped there. Only its change time differs, as after a `chmod`, which must cost no seat. A newer data folder or a peer still gives it away.

Where a platform tells neither a birth time nor a generation, the inode is all that there is (L12), and the case inode-alone-misses-copy shows a copy that passes. No file
can hold more evidence than that, since a copy has all its bytes, and change times were tried ([stale-vaults.md](../stale-vaults.md)). So a phone takes no new seat there.

**The attempt for seats that it has already** (K9) let such a guardian vote only for a change that replaces it. With two other guardians lost, a recovery that ends today then never ended.
Nor would it pass the case, whose phone is a device, or keep a copy from voting for a second such change. It was given up.
