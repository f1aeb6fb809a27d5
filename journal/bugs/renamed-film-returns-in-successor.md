# A renamed film returned under its old name in a successor

**Found by** the tester of the carry-over (a model), on the real programs. It was a regression, and needed no fault.

**How it showed.** A laptop renamed a tablet's pending film, and saved a note under the old name. Once both had joined a successor, that key had the film again, ahead of the note.

**Cause.** The laptop's pass asked only the standing writes whether they ended the film. That was the note, which leaves the film to the rename's delete. So its list lacked the film, and the tablet copied it.

**Fix.** A pass asks each branch's last firm write too, as a read asks all the writes of its view.

**Test.** `a_pending_film_that_another_joiner_has_renamed_stays_away_from_its_note`, and the case of this name.

**Cost.** One more check for each branch, for a write that is not firm.
