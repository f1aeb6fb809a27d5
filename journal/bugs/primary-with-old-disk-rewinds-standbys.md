# Primary with old disk rewinds standbys

**Promise.** P228, P229, P239, P10. A node that comes back with an old or empty disk catches up before it votes or answers.

**Trigger.** One fault: site 0, with the primary and the relay, is killed and comes back at once with an earlier snapshot of PostgreSQL's folder. Both standbys are sound and current.

**Expected.** A standby takes over. **Came.** "promoted self to leader because I had the session lock". Within 5 s both standbys run pg_rewind, which fails, and remove their data. Bob's confirmed 70 MB are gone everywhere, and the tablet's sync exits 0 with the old note, though the new one is acknowledged.
With IDLE=1 (little log since the snapshot) the cell takes no writes for the 100 s watched, with standbys "following no primary". The `patronictl reinit` that deploying.md gives for those words then causes the same loss.

**Cause.** Patroni restarts a crashed primary that still has the lease, and compares no logs. packaging/patroni.yml (and the fleet's, which was run) leaves `primary_start_timeout` at 300 and turns on rewinds and `remove_data_directory_on_*`. service.md asks for `renew` only after putting a *cell* back, and not one copy. A relay that outlives this can only renew the whole cell.

**Repeats** 2 of 2, and 4 of 4 when idle. CONTROL=1 (its own disk) passes.

**Variants** (one run each). STAYS=1: the same loss, and the relay renews the cell. Site 0 away for 30 s: passes. All three sites down for 22 s (now OUTAGE=1): the same loss, as a still has the lease.

**Cure.** `primary_start_timeout: 0` made the plain case pass (one run), but NOT the outage of all sites. That needs more, such as a `pre_promote` script that refuses until it has seen that the other copies are not ahead (not run).

Found by the tester of the operator's tools (a model).

**Fix.** `primary_start_timeout: 0`: a primary that has stopped gives way to a standby. So each crash of PostgreSQL now costs a failover.

**Test.** The case, in tools/cases/operator/.

**After an outage of all sites** there was no standby to give way to. A candidate now needs two votes, and a crashed primary recovers as a standby. [Why so, and the cost](../who-becomes-primary.md).
The tests are `old-disk-wins-after-outage` and `a_primary_that_returns_with_an_old_disk_neither_takes_over_nor_votes`.
