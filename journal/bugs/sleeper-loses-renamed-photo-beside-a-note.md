# A sleeper whose wake is cut short shows a renamed photo under neither name

**Open. Found by** the tester of values (a model).

**How it shows.** While a tablet sleeps, a photo is renamed, a note is saved under its old name, another device replaces the photo, and a compaction runs.
The tablet's first wake is cut short. It shows only the note, as settled, where it should answer `busy` or show either name. Nothing is lost, and a whole wake mends the view.

**Cause,** by reading. [The check for a missed move](sleeper-loses-both-names-if-old-name-is-reused.md) runs only as the note is indexed. A large rename is in the bulk lane, which comes after the note.
When it comes without its bodies and settles, the note stops sparing the photo, and nothing looks again.

**Cures to try.** Check again when facts come without bodies. Or take a move that is not held yet for a dropped one if a release names it, which may make metered devices answer `busy` without need. Neither has been tried.

**Test.** The case of this name is an expected failure.
