# A value that was set aside outranks later saves

**Found by** the tester of successors (a model). A regression of [an earlier fix](history-calls-the-older-value-latest.md). 0.8.0 passes.

**Promise.** P72, P69.

**How it showed.** A fast tablet saves old, which is copied, taken back and discarded. The phone then puts second and third, and deletes. The history is `old third second old`. By reading, a thief who sets his clock years ahead keeps that place until a compaction.

**Cause.** The history placed such a value by its date.

**Fix.** Placing by dates is undone. A value that was set aside comes last, and is left out if the history has its copy. Among themselves, the one that was set aside last is first.

**Test.** `the_history_has_each_value_that_was_taken_back_once_and_in_its_place`.
