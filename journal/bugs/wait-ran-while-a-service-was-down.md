# A recovery's wait ran on while all relays of a service were down

**Found by** a fixer (a model), by reading.

**How it showed.** Three guardians said yes to a thief. The service was down for the whole wait, and no guardian dialled meanwhile. The thief won in their next wake.

**Cause.** No relay of a service knows whether the others were up, so its mailboxes showed no break.

**Fix.** Amid such a wait, a mailbox notes when it was last answered, and in which run of its primary. A relay that has started, stood still or lost its link to the cell since, or finds another run, begins a generation. Guardians count that as a break.

The first fix missed the lost link, as the tester of failovers (a model) showed with a database that turned relays away.

**Tests.** `a_wait_stands_still_while_all_relays_of_a_service_are_down`, and the case `wait-runs-while-cell-is-out-of-reach`.

**Cost.** A restart of the relay that answers, or a failover, adds the time between two wakes to the wait, even if the service was up. The mailbox writes a row at most every 10 minutes amid a wait.

**Left.** The relays compare their wall clocks, so one that is wrong by a day can miss a day's outage.
