# Stalled patroni loses confirmed uploads

**Promise.** P228 (the packaged settings promote only a standby with every confirmed write), P229 (a replaced primary lets nobody catch up), P10.

**Trigger.** Two processes stand still for over 20 s: the Patroni of primary a (its PostgreSQL runs on), and site c's etcd, which is the only one that c's Patroni knows. The lease ends and b is promoted. c never hears of that, and goes on streaming from a.

**Expected.** `busy`. **Came.** Relays confirm uploads on a + c for as long as that lasts, and a note gets acknowledged. `service status` says "All partitions are served". When both resume, a and c follow b, and all since the promotion is gone.
- Relay restarted meanwhile: the tablet's sync exits 0 with the old note.
- STAYS=1: the relay logs "the cell was put back" and renews the cell, so every journal's sync fails until its quorum has woken.

**Cause.** The barrier (primary.rs, `await_standby`) assumes that a replaced primary reaches no second site. Patroni ensures that only by a watchdog, or by each standby seeing the lease end. packaging/patroni.yml requires no watchdog (the fleet turns it off; Patroni's default uses one only if /dev/watchdog is usable, and deploying.md sets none up), and lists one etcd. Relays never look whether another copy is a primary.

**Repeats** in all three runs in which b was promoted (3 of 4; the script now tries again if it is not). CONTROL=1 (only the Patroni) passes.

**Cure.** Have relays refuse a primary while another copy is out of recovery on a later timeline (in `seek` and in each beat); that leaves a window of a beat. To close it: `watchdog: {mode: required}`, or a lease that relays check (Patroni's /primary). Giving each Patroni all three etcds removes this trigger but not the kind.

**Note.** By Patroni's rules, the two stalls must begin within about 20 s of each other: otherwise a has already struck c from its synchronous standbys. That was not run.

Found by the tester of the operator's tools (a model).


**Fix.** A candidate is promoted only once another copy follows it. [Why so, and the cost](../who-becomes-primary.md).

**Tests.** The case, in tools/cases/operator/, and `a_primary_whose_patroni_stands_still_loses_nothing_that_it_confirms_meanwhile`.
