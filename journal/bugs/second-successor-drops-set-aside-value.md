# A second successor discarded a value that the first had set aside

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A thief's pending delete made a device take back its copy of a will, and set it aside. The next successor discarded that orphan unasked.

**Cause.** Its note names a save of the first journal. The end of the copy in the second journal names that too, and passed for a firm write that had replaced it.

**Fix.** A former journal settles only the doubts about its own saves.

**Test.** The case in tools/cases/succession/.
