# Reading once a recovery is whole

## Problem

With three guardians who wake one at a time, a recovering phone read its first value after nine wakes. It had all the data after seven.
The last two only bring receipts for its base, and proofs. Its progress also never said which guardian it waited for.

## Options

| Option | Guardian wakes until a read | Why |
| --- | --- | --- |
| Wait until it is done | 9 | What all other reads and saves still do. |
| A new scope that answers once the base's ancestors have opened | 7 | Chosen. The closings name all that was acknowledged. |
| Let `Latest` answer early | 7 | Apps take a working read as the sign that saves work too. |
| Let `Settled` answer early | 7 | Wrong: it lacks an acknowledged save whose receipts are lost, until the base settles. |
| Open small values ahead of large ones | Not built | After one deleted photo, every later save descends from its chunks. |

Both counts are asserted in `a_recovery_reads_after_seven_wakes_of_guardians_and_is_done_after_nine`.

## Does it need the proofs?

A recovery is done only with a quorum's proofs, for two reasons. They show that no later epoch has begun, and they name the handovers that may open a fact.

The first does not matter to a read that is promised only as of the recovery's own commit. For the second, the early read is stricter than the end of a recovery:
one ancestor that does not open keeps it from being whole at all. So a thief's garbage costs the two wakes, and no read shows a part of the data.
Sharing the test of a finished recovery (`can_show`) would have relied on the wait for handovers, and on its exception for facts under a later epoch's key.

The rule has no model check of its own. It adds no message and no signature, and rests on R10 and R11, which have theirs.
