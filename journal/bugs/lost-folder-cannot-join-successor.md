# A device without its data folder was refused by a successor for the wrong reason

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** `accept` said that it was a device of an identity already.

**Cause.** It cannot check the invitation before it has the former chain again.

**Fix.** It answers that it is catching up. Any other such refusal says whose word it needs.

**Test.** The case in tools/cases/succession/.
