# A recovery lost a moved note that had crossed as a chunk

**Found by** the tester of values (a model). It came with [the cure for rotated notes](rotated-notes-can-never-be-kept.md), and was never released.

**How it showed.** A joiner or a new seat had carried over notes of 60,000 bytes as chunks. One batch of puts later moved such a note to an archive, and put a scan in its place.
The batch waited on a metered link, and a later edit under the old name was acknowledged. A recovery had the note under neither name.

**Cause.** `note_moves` compares small values by their contents, and large ones by their length. It took any stored value in chunks for a large one, so it never matched the small put.
The old key was not vacated, and the edit spared nothing.

**Fix.** The length says whether a value is small, and its contents are read as any reader does, however they are stored. If the chunk cannot be read, an equal length counts as a move.

The other places that look at a value's form or length were read for the same mistake. Backups, restores, copies, the survey, parked writes and the comparison of orphans all follow the stored spans, or read through `chunk`.
Two things remain. A lone orphan that is such a chunk is repeated as a chunk, so it waits for an unmetered link again. The room that is checked before that leaves out the overhead of its chunk.

**Tests.** `a_small_value_that_has_crossed_as_a_chunk_keeps_a_name_when_a_batch_of_puts_moves_it`, the case of this name, and `moved-note-loses-both-names-after-a-joiner-copied-it`.

**Cost.** A batch reads one more chunk for each such value that is as long as another of its puts.
