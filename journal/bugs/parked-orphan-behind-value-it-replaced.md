# A parked orphan comes after the value that it had replaced

**Found by** the tester of successors (a model). A regression of [an earlier fix](history-puts-parked-orphan-first.md). 0.8.0 leaves the orphan out.

**Promise.** P72, P69.

**How it showed.** A fast tablet puts first. The phone fetches it, saves an acknowledged note, and later puts second, which damage parks. The history begins with first.

**Cause.** The history placed the orphan by its date.

**Fix.** It comes before the first value that it is known to replace, that the sound part of its log follows, or that is its own phone's.

**Test.** `the_history_has_an_orphan_before_the_value_that_it_replaced_whatever_the_clocks_say`.

**Cost.** If no sound fact of its log shows the order, the other device's value comes first, as it does in `get`.
