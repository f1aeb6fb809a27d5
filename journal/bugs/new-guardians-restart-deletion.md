# Replacing a quorum of guardians restarted every wait

Case: new-guardians-restart-deletion, and the same for a compaction's 90 days. Found by the tester of earlier leads (a model).

**How it showed.** Three guardians were replaced on day 25 of a deletion's wait. It ended on day 55, and `status` said "deleted 0 seconds ago" from day 30.

**Cause.** Guardians said what they had left only after the change. By then the leavers had no seat to say it from.

**Fix.** While a guardian change is proposed, each guardian states its count again. Replicas keep the leavers' statements until the next change, and newcomers count them.
The rule for hearing is unchanged: what an honest guardian has said is never less than what is left, whether or not it still has its seat. The model in
`journal/tests/models/waits.rs` already lets statements be of any age.

**Test.** `guardians_that_all_leave_at_once_hand_their_wait_on`.

**Cost.** One statement in each wake while a change is open and something waits. The wait still grows by the time until a newcomer hears it.

**Given up.** Only speaking earlier: a newcomer that confirms first and then sleeps would never hear it.
