# Metered guardians gave a recovery no lost object

**Found by** the tester of the clients' record (a model).

**How it showed.** They refilled a wiped mailbox for a recovery, but not one lost object. The recovery waited until one was unmetered.

**Cause.** The relay and the phone each had a rule of their own for `Wanted`, without the exception for recoveries.

**Fix.** `owes_copy` in `sync/chunks.rs` decides for both, and for an ordinary gift. When it becomes true, the mailbox has its listeners ask again.

**Cost.** The lost objects cross a metered link.

**Test.** `metered_guardians_refill_a_lost_object_once_a_recovery_needs_it`.
