# A new seat lost a renamed film whose old name was used again

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A tablet renamed a film and saved a note under the old name, before it heard that it had a new seat. The note was acknowledged first, and a recovery had the film under neither name.

**Cause.** Only each key's last word was repeated. That was the note, which went into the main lane and replaced the film outright.

**Fix.** By [the ties](../carrying-writes-over.md), the note needs the batch that moved the film, and is repeated in one run with it. It vacates its key as the delete did.

**Test.** `a_new_seat_leaves_a_renamed_film_a_name_though_its_old_one_is_used_again` and `a_new_seat_leaves_a_note_that_would_end_a_film_whose_rename_stays_an_orphan`.

**Cost.** The note waits for the film. It stays an orphan if the rename does.
