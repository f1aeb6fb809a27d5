# A backup of 1f96463d could not be restored

**Found by** the tester of the operator's tools (a model), before any release had it.

**How it showed.** `service restore` gave up with "cannot store mailbox".

**Cause.** Its pages have slips in their first form. The stored backup that guards this had been written anew.

**Fix.** Slips have their first form again, and so has the stored backup. [The design](../revisions-between-relays.md) has the costs.

**Tests.** The case of this name, and `a_stored_backup_of_the_first_format_restores`.
