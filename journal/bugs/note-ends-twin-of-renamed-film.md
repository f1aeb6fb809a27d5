# A note under the old name ended a renamed film through its twin

**Found by** the fixer of successors (a model), while reading the fix of [a deleted film](deleted-film-returns-in-successor.md).

**How it showed.** Two devices had each copied a film. One renamed it before it had seen the other's copy, and then saved a note under the old name. The note was acknowledged first, and the film had no settled name.

**Cause.** The note left only the first copy to the rename. It replaced the twin, and a replaced copy ends all its twins. Naming the twin's original made that count at once.

**Fix.** A save leaves a copy to a batch if that ends any of its twins.

**Test.** `a_save_under_the_old_name_leaves_a_twin_that_the_rename_has_not_seen`.

**Cost.** Such a save reads its key's history once for each copy.
