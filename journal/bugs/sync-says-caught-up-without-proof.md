# `sync` said "caught up" without proof, or gave the wrong reason

Cases: busy-for-push-says-caught-up, k12-seventeenth-head-says-caught-up, metered-peer-called-missing and direct-sync-never-ends.
Found by the testers of overload and links and of the cluster under load (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sync` succeeded though a full relay had turned its save away. | A `busy` for a push ended the open question, and that question's `Done` was taken for the answer to the next. | `Done` repeats the salt of its question, and any other is ignored. `Holds` counts as level only if its digest is what the phone holds, or held when it asked. |
| `sync` succeeded without a value that a relay had named (K12). | The phone kept 16 lacking heads of all peers together, and one mailbox's `Forgotten`. | It keeps every head that each peer names, and each mailbox's list. |
| A large value on a metered peer was called `missing`. | Only the phone's own link was considered. | The peer's `Done` says that it is metered. |
| With no mailbox in reach, `sync` ran out of time while a revoked or recovering phone was online. | A peer that may read only the commits has no standing, and so looked like one that had yet to answer. | It is not waited for. |

**Tests.** The last four in `tests/node/wakes.rs`. The first of them checks the order of questions and answers, because in the simulator the
relay's next `Missed` hides the wrong outcome. `Holds` and the second mailbox's `Forgotten` have no test of their own.

**Cost.** Four bytes in each `Done`, within wire version 4. Memory for up to `HEADS_MAX` lacking heads for each peer and journal, where it was 16.

**Given up.** A flag "this peer has more" in place of the heads. It would stay set after another peer had brought everything.

K11, K13 and the rest of K12 are in [empty-mailbox-counts-as-proof.md](empty-mailbox-counts-as-proof.md).

K52 in the list of 0.8.0's known bugs is the second row. It was taken from a line of [review.md](../review.md) that is older than this fix.
`a_fact_that_was_named_is_missed_however_many_logs_came_before_it` shows that it is gone.
