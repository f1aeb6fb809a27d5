# What a commit waits for

**Decision:** a commit's swaps wait for no disk, and its news leaves with them. A second transaction is the barrier. A cell's relays share 500 commits a second.

**The target of 99% on time stays missed. With wakes of 20 s and phones 60 ms away, servers that take no time would reach only 97%.** A save and a returning guardian cost the servers as much as before.

## The problem

[On real machines](service-at-scale.md), the median save was acknowledged 0.42 to 0.48 s over its floor. [The first changes](a-save-on-a-service.md) were measured on loopback, which hides all round trips.

## The limit

[`on_time_limit.py`](on_time_limit.py) draws the windows of `cell.toml`, and passes each save through them. A phone needs three round trips from waking to its first answer. The save and a receipt each take one from phone to phone.
Each time that a relay takes or gives something costs one *step*, which stands for all the work of servers and phones.

| A step, ms | Wakes of 20 s: on time | Median over the floor | Wakes of 90 s: on time | Median over the floor |
| --- | --- | --- | --- | --- |
| 0 | 97.2% | 0.24 s | 99.2% | 0.12 s |
| 25 | 95.8% | 0.31 s | 98.8% | 0.22 s |
| 50 | 94.4% | 0.39 s | 98.4% | 0.32 s |
| 80 | 92.6% | 0.48 s | 98.0% | 0.44 s |
| Measured | 92.4% | 0.48 s | 98.2% | 0.42 s |

One step of 80 ms fits all four measured figures. So with short wakes, half of the wait is the phones' round trips.

## Where the rest goes

The trials ran `together.toml` with one load of 25 s and files in memory. Packets passed a tunnel that added 60 ms to a phone's round trip, and 3 ms to each that had a database at one end.
[commit-trials.patch](commit-trials.patch) has the tunnel, the counters and a switch for each design. It applies to 5cbecb52.

With three relays and the old code, the median save was 0.41 to 0.43 s over its floor. There were two kinds:

| | Median over the floor | Round trips of phones | The rest |
| --- | --- | --- | --- |
| Three guardians are online | 0.33 to 0.34 s | 0.12 s | Four commits in a row, each behind the one under way, and two messages of news. Each lost swap adds one or two commits. |
| The third guardian wakes later | 0.57 to 0.62 s | 0.24 s | Reading 30 heads, three commits, and the guardian's own work. Its answers take two or three round trips and not one, and later notes wait behind a photo. |

The last point is from traces of packets. With packets of 60,000 bytes, as between the real machines, a phone's TCP window stayed at 60 KB, which is 1 MB/s. With 1,500 bytes it grew, but from 14 KB, and a guardian's wake was no quicker.

## The changes

1. **The swaps commit at once, and the barrier follows.** A commit used to hold its heads until a standby had answered. It then waited again, for whatever else the primary had flushed by then.
   Now it waits once, for its own barrier's place in the log.
2. **News leaves with the swaps.** It used to follow the commit on another connection, after a pause. `NOTIFY` inside a commit had been ruled out, because such transactions take turns and each waited for another site. These wait for nothing.
3. **A relay waits 2 ms between commits for each relay of the cell,** and 50 ms at most. Each commit's news wakes every relay, so without this the primary's work would grow with the square of their number.

Five trials shared a machine, three times over. These have 12 relays, and the primary has one core:

| | On time, % | Median over the floor, ms | The same with three guardians online | Swaps lost a second | The primary's core, % |
| --- | --- | --- | --- | --- | --- |
| Before | 93.9, 94.0, 93.8 | 680, 666, 641 | 560, 550, 537 | 347, 334, 367 | 89, 89, 90 |
| **All three changes** | 95.1, 94.7, 94.9 | 550, 582, 608 | 395, 437, 470 | 251, 261, 275 | 85, 91, 91 |
| With 4 ms for each relay | 94.7, 94.5, 94.1 | 646, 649, 648 | 501, 501, 509 | 308, 309, 334 | 62, 67, 62 |
| Before, with 3 relays | 95.9, 96.4, 96.4 | 429, 414, 408 | 337, 337, 333 | 107, 117, 104 | 39, 40, 40 |

**So many relays still cost a small cell twice the CPU that few do.** A pace of 4 ms saves 30% of that, but gives back most of the time. A cell of full size has cores to spare, so time won.

These have nine relays and no limit on cores, with both versions at once. The later one has some other changes too. In the first two runs, the machine's host withheld about 150 s of CPU.

| | On time, % | Median over the floor, ms | Servers' CPU ms a save |
| --- | --- | --- | --- |
| Before | 86.5, 86.8, 96.6 | 1,200, 740, 390 | 8.1, 8.3, 9.6 |
| After | 90.7, 90.0, 97.2 | 1,200, 720, 360 | 8.4, 8.1, 8.4 |

All these trials play one small schedule, so their shares compare only with each other.

The trials of each change by itself also had nine relays. They overloaded their machine, and saves waited for seconds in all of them, most likely in the tunnel. Only the commits can be compared:

| | A commit's median, ms | Commits a second | Swaps lost to a lock, a second | Reads of heads a second |
| --- | --- | --- | --- | --- |
| Before | 16.2, 14.6, 13.5 | 413, 517, 566 | 1, 4, 4 | 60, 70, 64 |
| Change 1 | 12.4, 12.6, 12.5 | 529, 571, 590 | 1, 1, 0 | 87, 60, 59 |
| Changes 1 and 2 | 14.6, 13.8, 13.6 | 453, 543, 560 | 1, 0, 1 | 142, 139, 135 |
| All three | 14.6, 13.7, 13.6 | 428, 489, 493 | 1, 0, 1 | 115, 129, 132 |

## What it costs

- Each commit is two transactions, with one flush as before. In turns on a busy machine, with files in memory, `cargo bench --bench relay -- saves` took 0.97, 1.00 and 0.90 ms a save before, and 0.96, 0.94 and 0.91 after.
- News more often finds its mailbox in a commit. The relay then reads the new head, so it reads twice as often.
- If PostgreSQL's queue of notifications is full, commits fail and phones hear `busy`. That takes a listener that stays connected and ignores 8 GB.

## Why it is as safe

A head could always be read before a second site had it: after a cancelled wait, or a restart. No rule trusts a read, or a commit's result. Now that state is usual, and the primary itself may lose the head in a crash.

**The first version got that wrong.** We assumed that a crash begins a new term, as a failover does. But a term was the start time of PostgreSQL's main process, which outlives the crash of any other.
A later barrier then vouched for a head that the crash had dropped, and a guardian was given a fact that no site had. The model had the same assumption, so only a trial on real databases showed it.

A term now also belongs to one link, which has one session for its commits. That session was open before any read of the link, and every crash, restart or failover ends it. So if it passes a barrier, nothing that the link has read was dropped.
`no_barrier_vouches_for_a_read_from_before_the_primary_restarted_itself` fails without that. The other ways to trust a head need no term: a commit finds its random tag, or reads it just before its own barrier.

The log is in order. A standby that has flushed the barrier therefore has the swaps, and every head that was read before it. It may lack later ones, which is new.
The model in `tests/agreement/swaps.rs` now gives the second site no more than that, and fails if a lost swap's head is read after the barrier.
On real databases, `a_cell_with_one_site_confirms_nothing_and_holds_up_no_other` fails if a relay ignores the barrier's place.

The barrier is still a synchronous commit, so a database that waits for two standbys goes on doing so. Objects are deleted only after a barrier, and a move copies a partition for the last time only after its own synchronous commit has closed it.

## Not kept

| Idea | Why not |
| --- | --- |
| A pause of 1 ms after a lost swap, so that its repeat is in time for the next commit | With changes 1 and 2 and nine relays: 96.1, 96.4 and 96.7% on time, and 432 to 462 ms. It had no clean run to compare with, and change 3 leaves such a pause wherever commits are quicker than the pace. |
| The quick pace from one lost swap in 16, and `Awaited` for a device on another relay | Their trial was among the overloaded. A relay does not know who is on another, so nearly every guardian's wake would commit twice. |
| The answers that a device waits for, in a first frame of their own | Not built, for the same reason. It could save a round trip or two in half of all saves. |
| Each relay fetches news with its own commits | Not built. It wakes nobody, but adds a commit to each way. |
