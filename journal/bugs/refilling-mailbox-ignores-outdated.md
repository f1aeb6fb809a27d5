# A mailbox that awaited forgotten facts ignored `Outdated`

**Found by** the tester of the clients' record (a model).

**How it showed.** A stale tablet refilled the old facts and caught up, without a later acknowledged save of which the mailbox had been told.

**Cause.** `has_missed` was false whenever anything was forgotten. A phone also said `Outdated` only once on a link, however much more became settled.

**Fix.** A lacking head beyond those in `Forgotten` opens the gap `Missed`, and a phone speaks again when more is settled.
Adding such heads to `Forgotten` would be wrong: the phone that tells may be stale too, and a thief's false head would stay for good.

**Cost.** Such a mailbox now needs a quorum of guardians or a current mailbox before wakes succeed.

**Test.** `a_mailbox_that_awaits_forgotten_facts_heeds_the_word_that_it_has_missed_later_ones`.

A head at a lower position was still [taken on trust](refill-misses-lower-fork.md).
