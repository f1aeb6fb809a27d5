# A phone that a recovery had replaced refused settled reads for good

**Found by** the tester of the clients' record (a model), with the record check's seed 129. 0.8.0 did not have it.

**How it showed.** The old phone had a pending save. Once it heard of the recovery, `get --settled` blamed the guardians' full disks.

**Cause.** [Such reads wait for the recovery's base](film-that-does-not-fit-blocks-recovery.md), which a removed phone never gets.

**Fix.** Only a phone with a seat waits. A removed one shows what it showed before.

**Tests.** `a_phone_that_a_recovery_has_replaced_shows_its_settled_values_beside_an_orphan`, and the case of this name.

**Cost.** None.
