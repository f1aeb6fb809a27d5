# Who becomes a cell's primary

**Problem.** Patroni promotes whoever has the lock. Twice that lost confirmed uploads: [beside a primary that still ran](bugs/stalled-patroni-loses-confirmed-uploads.md), and
[on an old disk](bugs/primary-with-old-disk-rewinds-standbys.md).

| Option | Verdict |
| --- | --- |
| Relays refuse a primary while another copy is one too | Argued. A commit can end between the promotion and the relay's next look, and the relay may not reach that copy. |
| Patroni's watchdog | Argued. It resets the machine, needs a device, trusts a clock, and does nothing about old disks. |
| `pre_promote` cuts the other standby off with `alter system` | Argued. It races with that copy's Patroni, which caches the setting. |
| `pre_promote` waits until another copy follows the candidate, and compares logs | Chosen. It only reads. The wait is nearly free, since a primary with no standby confirms nothing anyway. |
| … and compares by transaction numbers, since recovery adds bytes to an old disk's log | Built, and it passed both cases. But with little log since the snapshot, the cell had no primary after a minute in 3 of 4 runs. |
| … and recovery adds nothing | Chosen. The same variant passed 3 of 3, and the old disk caught up with no `reinit`. |

The fifth failed for a reason worse than the stall. Patroni recovers a crashed primary in single-user mode, which ends the log's segment and writes a checkpoint. The standbys follow whoever
has the lock, even before its promotion, and fetch their current segment again from its start. So a standby overwrote its confirmed log with the old disk's zeros.
No check at the promotion can prevent that. With no fork, the bytes are the same.

**Cost.** A failover waits for one more copy's Patroni, and up to 1 s for a silent one. It took 24 to 29 s in four runs on a machine with a load of about 100, against 19 to 27 s before.
The first script added 5 s, because it waited at its exit for the question to the silent site. A lone copy is no longer promoted.

## The floor

Two votes still [lost uploads](bugs/old-primary-and-absent-standby-outvote.md) if one voter had an old disk and the other had been away. Only etcd knew better.

| Option | Verdict |
| --- | --- |
| Wait unless the candidate has etcd's `optime` | Argued. That is what the primary alone had flushed, so a primary that dies amid a large write would block the failover. |
| Wait unless it has the second highest of the `slots` in the same key | Chosen. Two copies had that, so one of any two sound voters has it. It covers a standby's old disk too. |
| … read from the last report only | Patroni's source rules it out: a primary that returns within its lease reports its old disk before `pre_promote` runs. So six revisions count, and each candidate notes the result in etcd, which outlasts a compaction. |

A note lapses after six more reports, so a promotion by force leaves no floor behind. A position at a page's end is left out, since it may lie within a record.
The floor can be too high in one case: Patroni makes a standby's slot anew, at the last checkpoint, while the other standby is behind that too. If the primary is lost for good just then, the operator must take `pre_promote` out.

**Left.** Take two histories in which the primary A is lost, and that differ only after its last report. In one, B was slow, and nothing that C lacks was confirmed. In the other, B had flushed a confirmed write, and was then put back.
B, C and etcd hold the same in both, and the first must fail over. To wait for A whenever a voter has restarted would tell them apart, but no cell would then outlast two lost sites of which one returns.
The test is `known_issue_a_standby_with_an_old_disk_does_not_vote_while_the_primary_is_away`.
