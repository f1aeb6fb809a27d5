# An edit of an honest note settled a thief's later writes

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** While a device ran 0.9.0, an edit descended from the end of the edited write's run. A relay had joined that with the thief's later runs.

**Cause.** A stored run was taken for a batch.

**Fix.** A write descends from the end of a batch only by that batch's own mark and count. A batch of mere deletes has none, so a write does not descend from another device's pending delete at all.

**Test.** `an_edit_that_must_descend_settles_nothing_that_came_later_in_a_joined_run`.

**Cost.** One more fact is opened for such an edit.
