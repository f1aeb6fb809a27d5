# A sleeper whose wake is cut short shows a renamed photo under neither name

**Found by** the tester of values (a model).

**How it shows.** While a tablet sleeps, a photo is renamed, a note is saved under its old name, another device replaces the photo, and a compaction runs.
The tablet's first wake is cut short. It shows only the note, as settled, where it should answer `busy` or show either name. Nothing is lost, and a whole wake mends the view.

**Cause,** by reading. [The check for a missed move](sleeper-loses-both-names-if-old-name-is-reused.md) runs only as the note is indexed. A large rename is in the bulk lane, which comes after the note.
When it comes without its bodies and settles, the note stops sparing the photo, and nothing looks again.

**Fix.** A batch that has come without its bodies [ends no spared value](../a-sleepers-view.md) until its replacements have come. That costs nothing.

**Tests.** `a_rename_that_comes_without_bodies_ends_no_spared_photo_before_its_replacement_has_come`, and the case of this name.
