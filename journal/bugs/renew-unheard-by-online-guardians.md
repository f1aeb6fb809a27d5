# Guardians who stayed online never heard of a service's new gap

Found by the tester of the clients' record (a model).

**How it showed.** Five guardians were online during `service renew`. The owner's `sync` failed with `refilling` for as long as they stayed.

**Cause.** A relay told its listeners of a head with gaps only by its digest. A phone with the same digest does not ask.

**Fix.** It has them ask, as it did already for lost bodies.

**Test.** `guardians_that_stay_online_mend_a_restore_that_has_changed_nothing`.

**Cost.** While a mailbox has a gap, each listener asks once for each head that another relay makes.
