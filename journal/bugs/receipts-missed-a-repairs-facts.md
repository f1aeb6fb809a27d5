# Receipts were dropped when a repair supplied their facts

Found by `tests/node/repairs/seeded.rs`, once damage could hit one save on both devices (story 1000665).

**How it showed.** A repaired device held every fact and said that it had caught up. But it showed acknowledged saves as pending, and an older value as settled.

**Cause.** A receipt waits on its link for the facts that it names, and was tried again only when that link stored a run. If the peer's first run let the device take
the rest from its parked rows, the peer's later runs were all known, and the receipts went with the end of the answer.

**Fix.** They are also tried again after a run that is known.

**Test.** `a_device_keeps_the_receipts_that_came_ahead_of_the_facts_which_its_repair_took_in`, which fails without it.
