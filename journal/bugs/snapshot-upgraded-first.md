# A snapshot of hard links got the seats at the upgrade

**Found by** reading, for 0.8.0's known issues.

**How it showed.** A `cp -al` snapshot of a home of 0.7.0 or earlier was opened by a later release before the live home was. It got the seats, and the live phone lost them.
If 0.6.0 had replaced the vault's file since, the snapshot even signed from an older vault.

**Cause.** Those releases did not write down the vault's folder, so any folder with the file passed.

**Fix.** A vault's own folder is born before its lock and its file. A snapshot's is born after both. In such a folder, a vault of an earlier format is a copy.
Nor does a snapshot write to the lock that it shares. The first try did, and the live vault then looked like a link from before the upgrade.

**Tests.** `a_snapshot_of_hard_links_that_is_upgraded_first_costs_the_live_phone_no_seat`, and `a_link_to_a_replaced_vault_that_comes_back_before_the_upgrade_is_a_copy`.

**Given up.** Refusing every file with two links would stop the upgrade of each home that has such a backup. Going by the file's birth alone would cost the seats
of a phone whose clock was once put back. The lock is made right after the folder, so no clock comes between them.

**Cost.** A home that was put back from such a snapshot under an earlier release, and used since, loses its seats at the upgrade.

**What stays.** A snapshot without its lock still passes, as does any where the system tells no birth times. The test is `known_issue_a_link_to_a_replaced_vault_that_comes_back_without_its_lock_is_a_copy`.
