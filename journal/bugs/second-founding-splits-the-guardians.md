# A second founding split the guardians, and an acknowledged save could not be recovered

**Found by** the tester of the core (a model), on the real programs. 1f96463d has it too.

**How it showed.** Ann's whole disk was put back to her draft, and she ran `found` again before a sync. A relay that had been down took the second genesis, and so did two guardians who had slept.
Every `sync` succeeded. Her tablet's save was acknowledged by those two and one other, and those three could not recover it.

**Cause.** A replica with a genesis took any other for known. Both geneses have the same seats, and a receipt names only the journal and the epoch's number, so receipts and facts crossed.

**Fix.** [Replicas of different geneses take nothing from each other](../two-geneses.md). The wake names such a peer as `AnotherIdentity`.

**Tests.** `tests/node/foundings.rs`, and the case `second-founding-splits-the-guardians`. Three of the six tests failed without the fix. The others check that it blocks nothing and hides no stale vault.

**Cost.** 10 bytes in each answer that may bring goods, and in each push from a phone. An idle wake has none. `Cause` has one more value.
