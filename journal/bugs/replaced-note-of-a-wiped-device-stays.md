# A wiped device's note was never dropped, once another device had replaced it

**Found by** the hostile simulator: `renames` 33000547, with cells.

**How it showed.** The replaced value was still held after 130 days.

**Cause.** The note dismissed its phone's lost saves. Another device replaced it while it was pending, and repeated that stretch. But a stretch counted only in a write that descends from the phone's later log, so the note had to stay.

**Fix.** It also counts in a write that lists a settled write of such a log. That proves as well that the old log had ended. A thief gains nothing, since he could have descended from that write.

**Test.** `a_note_that_ends_lost_saves_can_be_dropped_once_another_device_has_replaced_it`.

**Cost.** A device that has yet to upgrade still needs the note, and objects to a compaction that names it.
