# A metered note never leaves if wakes are shorter than a dial (regression)
**Promise.** P11, P118, P167 (saves go through a wiped mailbox meanwhile).
**Trigger.** One mailbox is wiped, the other is silent (SIGSTOP), a 300 KB photo was once deleted, and all phones have metered wakes of 4 s.
**Expected.** Acknowledged in the first wake, as on base. **Came.** Pending after 6 wakes, with no progress. Wakes of 8 s pass.
**Cause.** `has_other_way` (node/net/chunks.rs:65) hopes for the other mailbox until its dial fails, after 5 s, and each wake starts afresh. By the code, `Spared` also beats `Overdue`, and a service needs two failures.
**Repeats.** Each run (2 s and 4 s). CONTROL=1 (dial refused) passes.
**Cure to try.** Hope for at most about 2 s, and never be `Spared` by a mere dial once a small save is overdue.

Found by the tester of the fixes of agreement (a model).

**Fix.** The phone counts on its disk the wakes in which it has hoped for a dial, and hopes in only two. Reaching two mailboxes starts the count again. A limit of 2 s would only have moved the stall to shorter wakes.

**Test.** `a_metered_phone_refills_a_mailbox_in_its_third_wake_beside_a_dial_that_hangs`.

**Cost.** Such a note leaves in the third wake. If the silent mailbox is back just then and answers second, the old values cross the metered link.
