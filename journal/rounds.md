# Rounds: three relays that replicate by union

**Result:** a cell is three relays with a disk each, and no leader. An upload is confirmed once two have synced it. [The rules](../docs/protocol/cells.md) are in `relay/twins/`, in the core, so the simulators run them too.
[unsure-disks.md](unsure-disks.md) has what happens after a start.

## The problem

The service on PostgreSQL stopped for 22 to 28 s when a site was lost, and its failover could lose confirmed uploads. A returning guardian cost all servers 28 ms on one cell and 57 on four.
Both come from putting a leader under data that merges by union. The pause is Patroni's lease, whose minimum is 20 s: detaching the standbys, promoting one and committing took only 0.36 s.

More relays made it worse, through the number of commits and not through lost swaps. Each relay batched for each cell alone, and each commit's `NOTIFY` woke a backend for every relay.

| 0.9.0, relays × cells | CPU ms: a save | An idle wake | A guardian | Commits a second | KB between sites, a guardian |
| --- | --- | --- | --- | --- | --- |
| One lone relay | 0.5 | 2.9 | 7 | | 0 |
| 3 × 1 | 1.6 | 10 | 28 | 88 | 750 |
| 12 × 1 | 2.9 | 10 | 31 | 439 | 940 |
| 3 × 4 | 2.8 | 19 | 45 | 615 | 760 |
| 12 × 4 | 4.7 | 22 | 57 | 1,147 | 910 |

## The options that lost

Each ran once, on eight cores of a crowded machine with no delay between sites. Trust the CPU to about 30%. The third and fourth ran as SQL with the real sizes and pace, and leave out merging and news, so they are floors.

| Option | Databases' ms at 12 × 4: save, idle wake, guardian | Pause at a site's loss | Why it lost |
| --- | --- | --- | --- |
| PostgreSQL as it was | 3.3, 16, 36 | 20 to 28 s | |
| Mended: reads from the relay's own site, and no `NOTIFY` | 2.9, 16, 36 | The same | It cut a guardian's bytes between sites from 820 to 93 KB, and saved no CPU. |
| Append only | 2.3, 15, 30 | The same | It gains little beyond dropping `NOTIFY`. |
| Independent servers, written and read two of three | 1.7, 6, 19 | 0.13 to 1 s | It needs all of the replication code, and PostgreSQL too. |
| One owner for each mailbox | 1.9, 17, 32 | 20 to 28 s | It ends lost swaps, but needs forwarding and keeps the pause. |
| MongoDB 8.3, at 3 × 1 | 4.8, 12, 85 | 14 s, or 7 when tuned | Two to eight times PostgreSQL's CPU. |
| Our own failover for PostgreSQL | Not run | About 3 s (estimate) | It is a consensus protocol, and keeps the losses from old disks. |

NATS JetStream, the best other engine, paused for 5 s and took 3.6 ms for a save.

A prototype of the cells on the real mailboxes, with no slips, sums, bucket or pushes, gave these. Its twins skipped signatures, which add 2.3 ms a guardian.

| All servers | Two separate relays | PostgreSQL, 3 relays | One cell | Four cells |
| --- | --- | --- | --- | --- |
| CPU ms: a save, at 1,389 a second | 0.74 | 1.31 | 1.07 | 1.75 |
| An idle wake | 5.2 | 8.2 | 3.2 | 5.9 |
| A returning guardian | 11.2 | 24.7 | 11.5 | 16.3 |
| Pause when a site is killed | | 20 to 28 s | 8 to 40 ms | |

The price is that we own the replication, that a cell cannot trim, and that the operator must add cells before they fill.

## What differs from the prototype and the first design

These were argued, and not timed against each other.

| First | Now | Why |
| --- | --- | --- |
| A relay compared with one twin, once both differed or one had been silent for 50 ms. | A twin that differs pulls at once, and the relay pulls from each that differs. | The first design also needed a timer for a twin that freezes amid the comparison. Now no round has any timer, and the third twin heals by itself. A relay that is far behind may fetch one mailbox twice. |
| A comparison took and then gave, and held up all commits. | It is two pulls, which run side by side, a page at a time. | One mechanism serves rounds, chunks and catching up, and only one mailbox's lock is held, for one page. |
| Chunks were copied into rounds on the second connection. | A round leaves them out, so the digests differ and twins pull them. | No queue holds a chunk, and the window of 4 MiB is the only bound. It costs each window of an upload two more round trips. |
| An answer was written between the taking and the giving, so that it needed no second comparison. | It is written after the question's round, and waits for another if the mailbox has changed. | The mailboxes need not know of comparisons. Under a stream of saves an answer can take two comparisons, but never three. |
| A twin synced for each round that it was sent. | Its replies wait for its own next commit. | One sync serves its own round and both twins'. A twin with a slow disk cannot fall ever further behind. |
| What did not fit a twin's queue was dropped. | The link ends. | Meeting again starts the catching up, so one rule covers a full queue and a silent twin. |
| A full disk ended a relay's part in rounds. | It stays, and takes no facts. Phones hear `full` at half the disk's size. | Twins hold the same, so all three filled at once. On three disks of 24 MiB, the seventh photo stopped reads and deletions for good. |
| One thread handled a twin's rounds. | Up to 8 do, each a mailbox at a time. | Both twins compact a mailbox at the same moment, which would have held up all others. |
| A relay's own commit waited for the lock of each mailbox in it. | It tries 8 times, and then moves that mailbox's stakes to the next round. | One long compaction stalled every journal of its relay. A reply to a twin now saves the mailbox first, since the commit may pass it over. |
| Phones heard `full` when a disk was. | They hear it 256 MiB sooner, and also if both twins are that short. | When other files filled all three disks amid an upload, each held another part of it, no two could get level, and the journal could not be read. Letting twins write into the reserve was the other option, but that is 1 MiB on a small depot and is needed to free room. Files that take the last 256 MiB of two disks amid an upload still do that. |

## What was easy to get wrong

- **Goods that the relay knows already.** A phone gives them again after `Busy` or a restart. Storing nothing used to mean waiting for nothing, which would have confirmed what only one disk has. So a mailbox that no round has covered since it was loaded shows and confirms nothing.
- **News is written before its round, and the round can bring a removal.** Deciding it afterwards would need the mailbox's lock when a twin replies. Instead each listener has a clearance, which a removal withdraws, and which is checked after the round's outcome is read.
- **A receipt that replaces another while a pull runs** can name facts that were never sent, and the puller would then lack both. So the giver finishes the facts again before each page of statements.
- **An exact list of heads makes a twin that is behind send back up to as much as it lacks,** since it knows only an early sample. So a pull first takes unknown tips to be ahead, checks the result against the giver's tips, and is exact only if that fails.
- **The commit that ends a journal was confirmed before any sync.** It saves the mailbox in steps of its own, so the relay found nothing left to sync. The cluster's audit showed that in 16 of 30 seeds of `hostile --kind deletes --cells`. Now any change of the digest counts.
- **Heartbeats** would have cost the simulators millions of events for each year. A twin counts as silent only while it has no link or owes a reply.

With the phones' intake for a twin's goods, four tests failed: a thief's many forks, his full allotment, his four proposals for each relay, and a twin at its limit.
Of 17 conditions that were then left out one by one, the tests noticed 16. The relay's own sync had no test, since it was always the faster one, and now has.
