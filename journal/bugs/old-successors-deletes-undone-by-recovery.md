# A recovery of the former identity undid a founder's deletes

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A successor of 0.8.0 rightly lacked what its founder had deleted. A recovery made those deletes orphans, and a joiner then copied the old values.

**Cause.** 0.8.0 had left no list, and an orphan is not firm.

**Fix.** The founder's first mark of 0.8.0 accounts for a value that only the founder's own writes below it have hidden.

**Test.** The case in tools/cases/succession/.
