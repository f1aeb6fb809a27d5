# A pending discard blocked `abandon --former` for good

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** In a second successor, each `succeed` copied nothing, and `has_uncopied` stayed true.

**Cause.** The discard had also hidden the orphan's note.

**Fix.** It is [the same bug](doubt-lost-in-second-successor.md) as one that had been fixed meanwhile.

**Test.** The case in tools/cases/succession/.
