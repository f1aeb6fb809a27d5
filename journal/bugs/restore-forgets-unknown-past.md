# After a restore, an import brought back a lifted ban

Found by the tester of upgrades (a model).

**How it showed.** A ban was lifted under 0.8.0, and a backup was restored to new cells. The next relay's import banned the journal again, which dropped its mailbox.

**Cause.** Only the migration set `has_unknown_past`, and no backup carries it.

**Fix.** Every restore sets it. Carrying it in the file would not do, since a backup also lacks the lifts that came after it.
A wipe loses lifts too, so `init` sets it when it starts partitions empty on a machine that has ever kept a ban.
Any other machine has lost the bans themselves, and cannot tell a wipe of the only cell from a first `init`.

**Tests.** `a_backup_comes_back_whole_under_a_new_generation` and `an_import_brings_back_no_ban_whose_lift_went_with_a_wiped_cell`.

**Cost.** From then on, an import bans no journal that has a mailbox, and names each such one. The mailboxes that it adds need a quorum of guardians, in all cells.
