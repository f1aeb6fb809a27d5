# After a restore, an earlier seat's save was pending for good

Cases: old-key-save-pends-for-good, found by the tester of clients (a model), and readded-phone-stays-pending, found by the tester of load and faults (a model).

**How it showed.** A phone saved twice under a seat that had ended, and a backup with only the first save was put back. That save counted as both an orphan and
pending, and `wait` never ended.

**Cause.** A new seat adopts or repeats an old log only up to a tip that the vault remembers and the folder holds. `status` counted the log as carried even if that tip was gone.

**Fix.** Only the facts below a remembered tip that is held count as pending, which also frees homes that are stuck. And when a folder that still has the seat in its
roster lacks a tip, the vault remembers the last fact that it does hold, so a new key adopts that much. A phone that was removed and added again keeps such a save as an orphan, for its owner to keep.

**Tests.** `a_new_key_adopts_the_saves_that_a_backup_has_and_reports_the_rest` and `what_a_backup_has_of_a_removed_seat_is_an_orphan_and_is_not_pending`, in `tests/node/repairs/returning.rs`.

**Cost.** One more head in the vault for each log that has lost its tip. The format is the same.

**Given up.** Adopting whatever part of the log turns up later. Without its tip the phone cannot tell that from a fork by someone who has the old key. Such facts are orphans.
