# Keeping a rename in a successor ended a concurrent edit of the old name

**Found by** reading the cost of [an earlier fix](keeping-one-orphan-deletes-newer-edit.md), and then by a test.

**How it showed.** A tablet's pending rename became orphans in a successor. The phone had meanwhile edited the old name, and that was acknowledged. Keeping the new name deleted the edit.

**Cause.** For a key that was not chosen, any copy counted as a value that the orphan had seen. So did a kept orphan, which is a copy too, and any other orphan of the same phone.

**Fix.** One function, `known_to`, names the values that an orphan has replaced. A pass saves those names with the orphan's ties. Any other value or orphan of that key makes it a conflict.

**Tests.** `keeping_a_rename_ends_no_concurrent_edit_of_the_old_name_unasked` and `keeping_a_batch_ends_no_kept_orphan_of_another_phone_unasked`.

**Cost.** 8 bytes for each replaced value. A value that turns firm after the pass is not among the names, so its key must be chosen too.
A key that the owner does choose still loses all that it shows, as with any save of hers. That includes keeping a value in doubt, which has no ties and so never brings another key along.
