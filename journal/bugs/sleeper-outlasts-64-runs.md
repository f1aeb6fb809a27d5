# A phone that slept through 64 failovers made its mailbox count as lost

**Found by** reading.

**How it showed.** After 100 failovers with an upload in each, a sleeper's `sync` failed until a quorum of guardians had woken, though nothing was lost.

**Cause.** A mailbox kept its last 64 generations, and took any other for one that it had lost. A lone relay kept those that its phones still had, but a service does not know them.

**Fix.** A generation that no longer fits gets a row of its own, on both. That replaces the lone relay's rule.

**Tests.** `nor_do_failovers` and `restarts_cost_a_phone_that_has_slept_through_them_no_refill`.

**Cost.** From its 65th on, about 25 bytes for each run in which the mailbox stores something. They go with the mailbox. Relays of 0.8.0 and imports do not read them.
