# An import into a service with no bucket never asked for a lost object

Found by the tester of the operator's tools (a model). It breaks P4, P257 and P264.

**How it showed.** A relay's bucket had lost an object. The import called the mailbox `copied`, and a recovery then never ended.

**Cause.** Only a haul listed the bodies to ask members for, and a service with no bucket runs none.

**Fix.** The import lists them itself, and calls such a mailbox `incomplete`.

**Test.** `members_refill_what_an_imported_relays_bucket_has_lost`. `a_value_that_the_first_relay_has_lost_comes_from_the_second` now demands `Incomplete` of the first import.

**Cost.** An import reads each mailbox's runs once more.
