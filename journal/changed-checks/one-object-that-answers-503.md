# One object's 503 is no throttling

`a_read_that_fails_speaks_against_its_object_only_if_others_would_work` demanded that a 503 for one object alone speaks against nothing. That is [the bug](../bugs/object-that-answers-503-is-never-refilled.md).
It now demands the opposite, and also that a 503 or a 429 for all of a journal's objects speaks against none.

**A second reading,** by the diff and by a model that did not write the change: one row is reversed, as the fix orders, and two are new. It is as strict.
