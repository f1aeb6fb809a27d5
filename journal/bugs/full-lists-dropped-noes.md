# Full lists dropped a no to a recovery, and a device's objections

Found by the fixer of [a guardian's no](any-commit-erases-guardians-no.md) (a model), looking for the same mistake.

**How it showed.** After 16 more requests, a request that a guardian had declined showed as unanswered. A device's fifteenth objection silently withdrew its first, and a cancel could push out an objection to a thief's recovery.

**Cause.** Both lists dropped their oldest entry, whether or not its question was open.

**Fix.** A no to a recovery is also kept with the guardian's other answers, for as long as the question is open. A device refuses a fourteenth objection, and says why. A cancel always fits, and covers every wait.

**Tests.** `later_requests_push_out_no_guardians_no` and `a_full_list_refuses_an_objection_but_takes_a_cancel_and_drops_none`.

**Cost.** None for a save. A stance still has only 16 requests, so the recovering phone may no longer see that no.
