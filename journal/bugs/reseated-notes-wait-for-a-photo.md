# A new seat puts an app's notes behind a later photo

**Found by** the tester of the carry-over (a model).

**How it showed.** Three batches of a note and an index came before one of a photo and that index. Over a metered link, the new seat got none acknowledged.

**Cause.** Each batch needs the index's last word, which is in the photo's batch, so all take the bulk lane.

**Fix.** None yet. The index's last small write could be repeated with the notes, as a stand-in.
But that dismisses the index's last word, so a full journal or a refusal before the photo's batch would lose it. Either both must be checked and written in one step, or a stand-in needs a mark.
A delay until an unmetered link was judged the lesser harm.

**Test.** The open case of this name.
