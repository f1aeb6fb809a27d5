# The history put the oldest value before two later ones

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** It gave fourth, first, third, second.

**Cause.** A write waited only for those that listed its hash, and not for those that dismissed it by place.

**Fix.** It waits for each that descends from it, lists it in any way, or spares it.

**Test.** `the_history_has_a_write_before_one_that_it_dismisses_by_place`.

**Cost.** None.
