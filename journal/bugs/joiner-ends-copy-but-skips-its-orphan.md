# A joining device ended a value's copy, and skipped its orphan

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** The value was then nowhere, and `abandon --former` went through.

**Cause.** The founder's tally named the first original, which the orphan has too.

**Fix.** It is [the same bug](doubt-lost-in-second-successor.md) as one that had been fixed meanwhile.

**Test.** The case in tools/cases/succession/.
