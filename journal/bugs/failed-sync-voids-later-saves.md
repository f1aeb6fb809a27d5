# After one failed sync, a relay confirmed saves that its disk would not give back

**Found by** the tester of cells (a model), on ext4 over thin storage that was full for a moment.

**How it showed.** One `fdatasync` of a relay's log failed, and the cell became whole again. That relay later confirmed a note. After a clean reboot its disk lacked the note.

**Cause.** Linux marks the pages of a failed sync clean, and goes on showing them. The relay reopened, replayed those records, and synced again, which wrote nothing. Each later commit of that mailbox rested on a record that was not on disk.

**Fix.** A start writes afresh each record past [the synced end](../the-synced-end.md). That holds after a kill too, since it needs no memory of the failure. A log whose sync has failed also takes no further record, so a read that fails afterwards cannot have a mailbox forgotten.

**Elsewhere.** A phone's store and vault already write afresh what a failed or cut call may have left, and `tests/disk/faults.rs` fails each of their calls in turn. The index, the origin, backups and settings are written whole before a rename that a failed sync prevents.

**Tests.** `what_is_synced_after_any_failed_call_outlasts_a_power_loss`, and the case of this name.

**Cost.** A start writes the unsynced end of the log once more. The first start after an upgrade writes all that it replays. A relay that cannot even overwrite those bytes, after it has deleted its reserve, does not open until there is room.
