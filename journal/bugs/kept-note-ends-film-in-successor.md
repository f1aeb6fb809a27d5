# Keeping a note ended a film whose rename never came

**Found by** the tester of the carry-over (a model).

**How it showed.** A metered tablet renamed a film, and saved a note under the old name. Only the note left it. Keeping that in a successor ended the film.

**Cause.** The ties looked only at batches that are held or parked, and not at what the note itself spares.

**Fix.** A word that spares a standing value for an absent batch has a new name that is unknown. Keeping it is a conflict.

**Test.** `a_note_is_not_kept_over_a_film_whose_rename_never_came`, and the case of this name.

**Cost.** Such a note must be read and saved by hand, and its orphan discarded.
