# A wrong wall clock made a relay forget mailboxes that were in use

Case: relay-clock-drops-cancel. Found by the tester of waits (a model). 0.6.0 has it too.

**How it showed.** Both mailboxes had a deletion's cancel. Their relays ran for five seconds with a clock 91 days ahead, and forgot them as unasked. The guardians refilled them without the cancel, and erased the identity.

**Cause.** The sweep measured by the wall clock for how long no member had asked.

**Fix.** It counts steady time, in one row of each mailbox (`relay/idle.rs`). A member's silence is still measured by the wall clock. A wrong one can there only make a relay forget facts that a quorum holds.

**Test.** `a_wrong_wall_clock_neither_hastens_nor_delays_the_end_of_an_unasked_mailbox`. Two tests of the sweep had let days pass by moving only the wall clock. They now move both clocks, and assert the same.

**Cost.** The sweep writes an unused mailbox's row once a day. Time in which the machine is off does not count, and each reboot can lose a day. At the upgrade, every mailbox's days begin again.
