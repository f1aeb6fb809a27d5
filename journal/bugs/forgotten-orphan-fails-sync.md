# A mailbox waited for good for a forgotten orphan

**Found by** the tester of the clients' record (a model).

**How it showed.** A mailbox had let a large orphan go, and its guardians were replaced. The new ones' `sync` always failed with `missing`.

**Cause.** `Forgotten` named the orphan, and a device never gives a large one.

**Fix.** `Journal::still_needed` leaves out the heads of seats whose base is held. The mailbox and the phone both use it. An orphan that an acknowledged fact descends from is still awaited, through that fact's head.

**Cost.** A new member catches up without such an orphan.

**Test.** `nobody_waits_for_an_orphan_that_a_mailbox_has_let_go`.
