# first-recovery-refuses-itself

Found by the tester of agreement (a model).

**How it showed.** A phone had an empty draft, a deleted identity or another identity's invitation, and called `recover`. The operation was `refused` at once.
The request was sound all the same: the guardians approved it, and it removed the owner's old phone.

**Cause.** `recover` queued its operation, and then left the earlier identity, which refuses all open operations.

**Fix.** It leaves the earlier identity first.

**The same mistake elsewhere.** A link that the phone's own copy of the chain showed to be outdated was refused only by the operation, after the call had left the earlier identity.
So `invited` could turn into `seat_lost` or `removed` though the program said "refused". The call now fails before it changes anything.

**Tests.** In `phases/orders.rs`: `the_first_recovery_on_a_phone_that_had_another_identity_is_done` and `a_link_that_the_phone_knows_to_be_outdated_changes_nothing`.

**Cost.** With such a link, `recover` returns an error where it returned a refused operation.
