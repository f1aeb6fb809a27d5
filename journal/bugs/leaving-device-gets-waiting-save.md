# A stolen tablet read a save made after its proposed removal was confirmed

**Found by** the tester of rounds (a model), on the real programs. The first release with cells has it too.

**How it showed.** Ann proposed the removal through one relay, and her sync succeeded. Her laptop then saved a password through another, on which the tablet listened. The tablet read it. A site that is 30 ms away was enough.

**Cause.** That relay wrote the push before it knew of the proposal, and the save's round then brought it. But a listener's clearance was withdrawn only if its access fell, and a leaving device keeps its access.

**The same mistake elsewhere.**

- Answers and pages that wait for a round have the same clearance.
- Any other listener got the save ahead of the proposal, and could have passed it on to the thief.
- An answer took its clearance only after the whole frame. So it outlived a removal that came behind the question.

**Fix.** A review of a reader says whether it has begun to leave, and whether a further removal is open. Either withdraws all that waits for that listener, which then asks again. An answer keeps the clearance under which it was written.

**Not changed.** If the round brings the removal's commit as well, the other members still get the waiting save one round ahead of that commit. The removed phone gets nothing.

**Tests.** `a_push_is_not_sent_once_its_round_has_brought_a_proposed_removal`, `an_answer_is_not_sent_once_its_round_has_brought_a_proposed_removal`, and the case of this name.

**Cost.** A listener for which something waits as the proposal comes asks once more.
