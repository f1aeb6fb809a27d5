# A copy of the vault passed after a power cut

**Found by** reading: the manual of 0.8.0 admitted the first way. The second came up in the search for others (a model).

**How it showed.** A backup is unpacked over the vault's folder after a power cut. If the cut has taken the file's last names, the backup has the live file's name, is written
into the live inode, and passes for the vault.

**Cause.** Something rested on a name that was not on disk.

1. An entry that held only saves did not sync the name. The copy then lacked returned saves.
2. A process was killed between the rename and its sync. The next one saw the right name and sent the entry's vote. The copy then lacked that vote.

**Fix.** Every write syncs its name, so the kinds of entry are gone. The length of the vault's lock says whether a rename may be unsynced, and an opening that finds it so syncs the folder.

**Tests.** `an_entry_has_its_name_on_disk_before_it_returns` and `a_name_that_a_killed_phone_had_not_synced_is_on_disk_before_the_vault_is_used`.
The model in `node/home/binding/log/` now counts saves and openings as things that the phone has shown, and fails without either sync.
`tools/cases/disks/copy-passes-after-power-cut.sh` cuts the power of a real ext4.

**Given up.** Syncing the folder in each opening needs no mark, but on Android it is a checkpoint of the whole file system for each wake with nothing new.

**Cost.** A small save takes two syncs where it took one, as a receipt already did. On Android nothing changes. Each write also sets the lock's length twice.
