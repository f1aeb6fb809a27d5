# A new seat puts an app's notes behind a later photo

**Found by** the tester of the carry-over (a model).

**How it showed.** Three batches of a note and an index came before one of a photo and that index. Over a metered link, the new seat got none acknowledged.

**Cause.** Each batch needs the index's last word, which is in the photo's batch, so all take the bulk lane.

**Fix.** The index's last small write is repeated with the notes, as a stand-in. It spares the index's last word, which so stays an orphan until the photo's batch is repeated too.
Writing both in one checked step was rejected: a failure between them would lose that word. A key that a batch has vacated gets no stand-in, so its notes still wait.

**Cost.** One more small write for each such key. A device of 0.9.0 reads no spares, and does not list that word as an orphan meanwhile.

**Tests.** `notes_that_a_new_seat_repeats_wait_for_no_later_film_of_their_index`, `their_index_keeps_its_last_word_as_an_orphan_if_the_film_cannot_be_repeated`, and the case of this name.
