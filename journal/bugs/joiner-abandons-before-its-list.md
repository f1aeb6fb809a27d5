# A joiner gave up the former identity before its deletes were firm

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** Its pass had not fitted, and the founder's mark covered all that it held. The founder's withheld value then stayed withheld.

**Cause.** The audit asked only whether values were missing.

**Fix.** A device with pending saves in the former journal needs an acknowledged mark of its own.

**Test.** The case in tools/cases/succession/.
