# A new seat puts an app's notes behind a later photo

**Found by** the tester of the carry-over (a model).

**How it showed.** Three batches of a note and an index came before one of a photo and that index. Over a metered link, the new seat got none acknowledged.

**Cause.** Each batch needs the index's last word, which is in the photo's batch, so all take the bulk lane.

**Fix.** None yet. The index's last small write could be repeated with the notes.

**Test.** The open case of this name.
