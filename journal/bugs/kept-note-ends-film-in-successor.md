# Keeping a note ended a film whose rename never came

**Found by** the tester of the carry-over (a model).

**How it showed.** A metered tablet renamed a film, and saved a note under the old name. Only the note left it. Keeping that in a successor ended the film.

**Cause.** The ties looked only at batches that are held or parked, and not at what the note itself spares.

**Fix.** The kept note spares that value too, so both show as they did before. The film ends when its phone brings the rename, or with the owner's next save.
At first keeping it was a conflict, so such a note could never be kept.

**Tests.** `a_kept_note_leaves_a_film_to_its_rename_that_never_came`, `a_kept_note_leaves_a_film_to_a_removed_phones_rename_that_never_came`, and the case of this name.

**Cost.** It is still a conflict while a device of 0.9.0 is seated, which would not heed the spare.
