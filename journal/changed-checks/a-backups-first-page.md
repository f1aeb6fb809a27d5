# A backup's first page names its tips

`a_backup_grows_only_with_the_values_so_it_has_no_room_for_a_key` demands a file's exact length. The first page now has [the journal's tips](../a-drafts-backup.md#what-a-backup-may-replace).
The length is still exact: one byte more for the list, and one head for a ward's note.

**A second reading** found it as strict. Both lengths are still exact, and that of the head comes from a save, not from the backup.
