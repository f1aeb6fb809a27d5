# A successor showed a film that the former journal hid, and nothing told of it

**Found by** a tester of successors (a model). It was a known issue.

**How it showed.** One device replaced a film by a note. Another deleted that pending note before it had the film, and later made the successor.

**Cause.** Only the note ended the film, and it may be a thief's, so the film is rightly copied. But a firm delete had replaced the note, so that became no orphan.

**Fix.** If such a write alone ends all of a key's firm values, the pass lists a delete as an orphan. It goes once that write's phone has joined. If the note was overwritten, the film shows as a second value until then.

**Test.** `an_orphan_tells_that_a_deleted_note_had_replaced_a_film`, which was expected to fail.

**Cost.** One more orphan.
