# A successor lacked the orphan of a value that was not firm

- **Found by:** `fleet hostile --cells --kind batches --seeds 31000069`, and [two seeds of `edits`](../gate-of-cells.md#fresh-seeds-after-the-deletion).
- **Showed:** another device's pending edit was in the successor neither as a value nor as an orphan.
- **Cause:** an orphaned delete of a removed seat hid that seat's own pending edit from the pass.
- **Fix:** a seat's orphan hides none of its own pending writes (9aaeba79).
- **Test:** `a_removed_phones_orphan_hides_no_pending_value_of_its_own`.
- **Cost:** none is known.
