# A large copy is not taken back

**Found by** a developer (a model), as the cost of [a fix](taking-back-copies-fills-successor.md).

**How it shows.** A phone that has not joined deletes or replaces a value that the successor has copied, and has no room to hold three times. The deleted value goes on showing. For a replaced one, `succeed` is refused.
Both end when that phone joins.

**Cause.** The write may be a thief's, and nobody can tell. So the value must stay as an orphan that the owner can keep, and each of those steps copies its bytes.

**Tried.** Ending the copy outright, as 0.8.0 does, [lost values](stale-device-ends-copy-for-an-orphan.md). Taking every copy back [filled the successor](taking-back-copies-fills-successor.md).
Copying the new value beside the old one [gave the old one](half-full-successor-answers-replaced-value.md).

**Tests.** `known_issue_a_successor_takes_back_a_deleted_copy_that_fills_a_third_of_it` and `known_issue_a_successor_copies_the_edit_of_a_value_that_fills_a_third_of_it`.

**Since 0.10.0.** No copy is taken back, since [only firm writes are copied](../firm-writes.md). The test is `a_pending_edit_or_delete_of_a_film_takes_no_room_for_that_film`.
