# A relay confirmed what was not on its disk

Cases: upload-gone-after-sync (K14), the relay's benchmark (K29), health-200-on-dead-disk, hung-disk-silences-health. Found by the tester of relays
(a model), and by trying known bugs on the real programs, on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sync` exited with 0, the relays were killed, and the guardians fetched nothing. | A relay answered at once, and synced once a second. | `relay/syncs.rs`: no frame leaves a link while a mailbox that it listens to holds an upload that no sync has covered. Links share syncs. After one failed write or sync, none counts until the disk is opened again. |
| The benchmark's restarted relay had 82 of 90 facts. | The same. A mailbox's new rows stayed in memory until the next tending, and a tending ran the cleaner first, for as long as that took. No rest bounded it. | The same. Cleaning is now `Depot::tidy`, which no sync waits for. The rests in the benchmark and in `scale/storm.rs` are gone. |
| `/health` said 200 while every write failed. | Reopening only read, and then counted as a sync. | An opening writes and syncs one byte of the log before it serves. A disk with no room gives 503. |
| With a hung disk, `/health` stopped answering. | Each link that ended waited for its mailboxes' locks on an async worker. The cache was also shrunk there. | A link that ends waits for no lock, the cache shrinks on a disk thread, and `/health` has a thread of its own. `/metrics` takes no lock that a write holds. |

**Tests.** `relay/tests.rs`: a kill after a confirmed upload, a second link that asks before the sync, a failed sync, and a link that ends while its
mailbox is locked. The depot's tests call `tidy` where they called `sync`, since that is what cleans now. It also syncs, so they check what they did.
The tests that kill a writer clean first, and report a round after `sync` alone, as a relay does.
The simulator's `wakes` checker excused a false "caught up" if any peer had restarted. It now requires that a relay had the saves on its disk as it spoke.

**Cost.** Each frame that answers an upload or a receipt waits for one or two syncs of the relay's disk, and so does the push of it to others.
A relay with a slow disk is slow, where it was fast and wrong. The log gets a record for each sync of a mailbox, where a second's changes shared one.
`cargo bench -p kinfold --bench relay -- 5`, on 32 quiet cores of an AMD EPYC, as medians of 3 runs. The later commit also has the other fixes to relays.

| | Before | After |
| --- | --- | --- |
| Guardians a second, on one core | 220 | 162 |
| On eight cores, with 32 guardians at once | 1,144 | 564 |
| The same with pages evicted, and 64 at once | 695 | 464 |
| The relay's CPU for each, on eight cores | 5.7 ms | 7.1 ms |
| A small upload during that storm | 7 ms | 42 ms |
| Bytes written for a save and its receipts | 2,700 | 3,200 |

At full size the benchmark now ends, in one run of one, with no rests. Its panic was not reproduced before the fix, so that cause is by reading. The trials of
overload and on many machines have not been run again.

**Given up.** Making only a device's own facts wait. A guardian that refills a mailbox, or gives a receipt, goes to sleep on the same word.
