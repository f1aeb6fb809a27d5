# `list --pending` left out a key whose rename was pending

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A note under the old name had been acknowledged, so a recovery would have shown two values there.

**Cause.** Only the current writes counted, and the delete had been replaced.

**Fix.** A key is also listed if its settled view has a value that its latest lacks.

**Test.** `a_key_is_pending_while_its_renames_delete_is`.

**Cost.** A second read of such a key.
