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

**Left.** Take two histories in which the primary A is lost. In one, B was slow, and nothing that C lacks was confirmed. In the other, B had flushed a confirmed write, and was then put back.
B and C hold the same in both, and the first must fail over. To wait for A whenever a voter has restarted would tell them apart, but no cell would then outlast two lost sites of which one returns.
The test is `known_issue_a_standby_with_an_old_disk_does_not_vote_while_the_primary_is_away`.
