# Documented etcd fills up

**Promise.** P239 (the service goes on by itself after a site dies), P242, P293.

**Trigger.** Plain use, with etcd started by step 2 of docs/deploying.md. That lists the flags and lacks `--auto-compaction-retention`, which only crates/kinfold-fleet/src/sites/etcd.rs:21 has. etcd keeps every revision by default, and with the packaged `loop_wait: 2` and the relays' beat, Patroni rewrites its keys all the time. Measured: about 670 bytes a second for one idle cell. Computed from that: the default quota of 2 GiB is full in 37 days, or in 2 days with the page's 20 cells. The script wraps `etcd` to drop the flag and set a quota of 256 KiB.

**Expected.** A failover. **Came.** `alarm:NOSPACE`, while syncs still work, so nothing shows it (no packaged alert watches etcd). Then site 0 goes down: no standby can take the leader key ("mvcc: database space exceeded"), and the cell takes no writes. All cells share that etcd.

**Control.** CONTROL=1 (with compaction) passes. Patroni added the same flag to its own image in its PR 3024.

**Cure.** Name the flag in deploying.md (or package an etcd.yml that the fleet uses too), and add a step to upgrading.md: compact, defrag, `alarm disarm`.

**Repeats** 2 of 2.

Found by the tester of the operator's tools (a model).

**Fix.** The bug was in the steps of docs/deploying.md, which now name the flag. docs/upgrading.md frees an etcd that is full.

**Test.** `the_manual_names_each_flag_that_a_failover_needs`. The tester's script takes ten minutes, so CI does not run it.
