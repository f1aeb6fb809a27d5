# A cancelled addition seated a tablet of 0.9.0 after lists had begun

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** The addition won after its cancel. The tablet showed a photo that a list had deleted meanwhile.

**Cause.** Lists waited only for open operations, and a proposal outlives its operation.

**Fix.** They also wait while this epoch has such a proposal.

**Test.** `a_cancelled_addition_of_an_earlier_release_holds_lists_back_while_it_can_win`.

**Cost.** Until lists have begun, an edit of a large or pending value reads the epoch's proposals.
