# A joiner's own edit left the old copy showing

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A third phone's pending put followed the edit. Every device then read the PIN that the joiner had replaced.

**Cause.** The edit was withheld, and nothing ends before its replacement is safe.

**Fix.** A pass that has a copy to end sets the withheld value aside at once.

**Test.** `a_joiners_edit_ends_the_old_copy_though_a_pending_write_hides_that_edit`, and the case in tools/cases/succession/.
