# A successor shows a film that a deleted note had replaced, and lists no orphan
- **Promise:** R20, "Another device's pending write may be a thief's, so it becomes an orphan".
- **Trigger:** the tablet replaces an acknowledged film with a note, which stays pending. The phone gets the note before the film, and deletes it. Then it gets the film, and runs `succeed`.
- **Came:** the former identity shows no value. The successor shows the film, and no orphan tells that it may be outdated. It goes once the tablet joins.
- **Found by:** `fleet hostile --cells --kind buckets --seeds 41004270`, at 262d347a. Neither cells nor buckets have a part in it.
  Seed 52000644 at 1f96463d has the same order, with a delete in place of the note, and an edit after that. Both draw other stories today.
- **State:** open. `known_issue_an_orphan_tells_that_a_deleted_note_had_replaced_a_film` has the order.

## Cause

The note lists the film by hash, and the delete lists the note. [A write carries on only its ancestors' lists](../lists-of-hashes.md#a-list-counts-as-parents-did), so the delete does not name the film.
The note is not firm, so the film is rightly copied. But `judge` in `successor/judging.rs` makes no orphan of a write that a firm one replaces, though here its list is all that hides the film.

Nothing is lost, and the successor shows no value that a device which has joined had replaced.

## Cures that were weighed

None was built.

| Option | Why not |
| --- | --- |
| Let the delete carry on the note's list | The note may be a thief's. The owner would then delete a film that she never saw. |
| Set the film aside as in doubt | A thief's write would take an acknowledged value out of the successor. |
| Make an orphan of the note | It brings a deleted value into the successor. And an orphan ends once a list names its write as replaced, which this list must do, or the tablet would copy the note as it joins. |
| Make an orphan that repeats the delete, and ends with the film's copy | This would be right. It needs a third kind of orphan, with its own rule for ending. |
| Let the checker allow it | The owner is not told, so the checker is right. |
