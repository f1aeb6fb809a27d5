# `wait` ended though a lost device's values had not fitted

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A joiner's unasked pass stopped at the quota. It held a third device's acknowledged will, which the successor lacked, and `wait` said that all was acknowledged.

**Cause.** After that pass a device counted only its own saves, so that no thief could hold up `wait`.

**Fix.** It counts all uncopied facts until it has a mark of its own.

**Test.** The case in tools/cases/succession/.
