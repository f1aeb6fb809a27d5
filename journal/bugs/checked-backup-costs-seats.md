# A backup that had been opened cost a sound phone its seats

**Cases:** checked-backup-costs-seats, found by the tester of lost saves, moves and the command line (a model), and
backup-checked-before-upgrade-costs-seats, found by the tester of backups and upgrades (a model).

**How it showed.** A copy of a home was opened once, offline, to check it. Later only its data folder was put back, and the phone, whose vault was
never touched, lost every seat. On three guardians, that ended all recovery.

**Cause.** The first fix of data-backup-costs-fresh-seats had a stale vault count on from far beyond its original. So the copy's folder proved the original
stale. But the counts of two vaults that have parted have no order, whichever leaps.

**Fix.** A vault that is found stale begins an era, named at random by the upper half of its count. A folder proves a vault stale only by a higher count
in that vault's own era. Each change in the store carries the highest counts of the last 16 other eras, so an old vault that comes back twice is noticed twice.

**Why R15 still holds.** A vault has forgotten something that its keys signed only if its own era went further, since a new era begins with every seat lost.

**Tests.** In `tests/node/unsaid.rs`: `a_folder_from_a_backup_that_was_opened_does_not_cost_the_original_its_seat`,
`a_folder_from_before_a_vault_was_put_back_does_not_cost_its_new_seat` and `a_folder_shows_the_same_old_vault_to_be_stale_twice`.

**Cost.** Up to 10 bytes for each era in the store's last change, whose format is new in 0.7.0. A folder that was wiped knows nothing of earlier eras.
A vault of such an era that comes back unnoticed is then like a snapshot of the whole disk, and only its peers show it to be stale.

**Backups that 0.6.0 or 0.5.0 had opened.** Those releases counted a copy's changes on in era 0, so its folder still proved the original stale. Now, if an
earlier release's last change has no seats and has lost one that the vault holds, its count proves nothing. The vault is then stale only if the folder has
a statement that the vault has forgotten, or a report that its seat is lost. `tests/formats/backups.rs` shows both outcomes, and [a model](../later-rules-checked.md) checks the rule. What this gives up: a vault
that an earlier release found stale, that has not synced since, and whose blocks are then put back, is shown to be stale only by its peers.

**Given up.** Keeping only the count from which a vault leapt: that does not order two copies that leapt from the same one.
