# The audit of cells after a salvage

One hostile seed failed the audit though no relay had done wrong. [Its trace](../bugs/audit-misses-a-salvage-between-syncs.md) gives the cause.

**Was.** An answer that admits a `Lost` gap may lack an item only if some disk was seen without it between two syncs.

**Is.** It may also lack items if all of this holds:

- The answer admits a `Lost` gap.
- The audit saw a rotten row of this very mailbox on the disk of the relay that answers.
- It found that rot gone at or after the time when the question came.

That is looser by one case. A salvage empties the mailbox, so the earlier rule excused the same answer whenever a sync fell between the salvage and the refill.
An answer that admits no gap is checked as before, and so is one to a later question, or from another relay. Unlike a loss, a salvage is not excused by a phone's `Filled`.

If rot comes and goes between two of the audit's reads of a disk, it still fails such an answer.

The planted bugs were not run again.

**Second reader** (a model): looser, for a sound reason, and no exemption for one seed. The relay in the trace had admitted its gap, and an answer that admits none is checked as before.
It is a little wider than its reason. `Copies::follow` takes any end of rot for a salvage, also when the rotten row was only overwritten, dropped by a compaction or put back. `check_answer` then excuses every item.
So it no longer catches a relay that admits a `Lost` gap and leaves out what it still holds, if a rotten row of that mailbox goes while the question is open.
The unit test ends its rot by putting the disk back, and never calls `check_answer`. Nothing pins that the answer must admit the gap.
