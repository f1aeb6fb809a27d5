# A lost save that its device has replaced returns as an orphan
- **Promise:** R5. A write dismisses its device's lost saves of that key, so they stay replaced.
- **Trigger:** a phone loses a pending save, and edits that key. A second device edits it again while that edit is pending. The lost save then becomes an orphan: it was parked, or it turns up after the phone's removal.
- **Came:** reads and `orphans` show the oldest value again, and a successor lists it. Keeping it would overwrite both edits.
- **Found by:** `fleet hostile --cells --kind repairs --seeds 41005774`, at 262d347a, for a parked save. The other two places came from reading.
- **State:** fixed. `tests/node/repairs/dismissed.rs` fails without each of the three changes.

## Cause

A stretch counts only in a write that descends from a later log of its seat. The second edit carries the stretch on, but lists the first edit by hash, and so does not descend from it.
`rank` therefore heeds the stretches of replaced writes. The three places that judge orphans heeded only those of current ones.

## Cure

Parked orphans, a removed device's orphans and a successor's pass now heed the last write of each branch, replaced or not.

Not tried: a compaction may drop the first edit once its seat has left, and a removed device's orphan would then show again.

**A second reading** found no way for it to hide a value. The lists that now count are those of live or firm writes, never an orphan's, and each must still follow the end of the log that it names.
It changes only which orphans show, so a device of 0.9.0 can show one more. The node suite passes.
