# A move blamed the settings of a relay that was only connecting again

Found by `every_mailbox_moves_to_another_cell`, which failed once on a machine with a load of over 70.

**Cause.** `check_relays` looked once at who is connected to both cells. A relay whose request has timed out closes all its connections to that cell for a moment.

**Fix.** It waits up to 15 s for such a relay. So a true refusal comes 15 s later.

**Test.** The case in tools/cases/operator/.
