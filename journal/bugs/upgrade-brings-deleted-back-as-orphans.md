# After an upgrade, what the founder had deleted came back as orphans

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A finished successor of 0.8.0 refused `abandon --former` on its second device. The advised `succeed` set aside each value that the founder's pending writes had replaced.

**Cause.** Only a list told other devices that a pending write's own phone had joined, and 0.8.0 wrote none.

**Fix.** A write is also firm if a settled mark of its own phone covers it. A device that cannot fetch the founder's writes goes by the founder's first mark.

**Test.** The case in tools/cases/succession/.
