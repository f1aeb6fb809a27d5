# A relay's disk: one log, in which each mailbox is a few layers

**Decision:** our own log of segments, with an index in memory. It beat the fjall LSM tree at every load that matters here.
**Two aims cannot both be met:** a save for 1.5 KB, and one read for a backlog that came one save at a time.

## The problem

In 0.5.0 a relay had one SQLite database. A save wrote 7.5 to 12.4 KB, and a returning guardian cost a cold relay 716 reads.

## The design

A commit appends one record with the rows that changed, as a new *layer* of its mailbox. A changed row is a patch, so a receipt
costs about 280 bytes with its change to the summary. Opening a mailbox reads all its layers. At six, the next commit rewrites the
newest ones as one. Those rows are in memory anyway, so regrouping reads nothing. Facts leave the layers in *leaves* of 16 KiB or
more, which are read only when they are wanted.

The index says where each piece lies, so cleaning copies pieces without opening their mailboxes. A snapshot of it spares a start
most of the log. Each commit names the state that it follows. A replay can therefore step over a torn or damaged record, and only
that mailbox stays at an earlier commit.

## Both, measured

`cargo bench -p kinfold --bench depot` at `bad8a84`, which has both. `KINFOLD_BENCH_LSM=1` chooses fjall 3.1, with its defaults, a cache
of 64 MiB and a mailbox's id before each key. The rows have real sizes and random contents. One run each, on a virtual machine with a
load average near 100, so trust the counts.

| | fjall | The log, then | The log, today |
| --- | --- | --- | --- |
| Written for a save and 5 receipts, at 200,000 journals | 15,715 B | 1,324 B | 1,324 B |
| The same as 6 commits | 28,556 B | 2,399 B | 2,399 B |
| Written for a save, over a week of 1,000 journals | 2,842 B | 2,680 B | 2,096 B |
| A cold backlog of 180 facts that came at once | 29.5 reads, 757 KB | 1 read, 90 KB | 2 reads, 90 KB |
| The same when it came one save at a time | 24.6 reads, 462 KB | 6.8 reads, 221 KB | 9.3 reads, 132 KB |
| A cold start, at 200,000 journals | 73 MB read | 24 MB | 24 MB |
| The process's memory with those | 335 MiB | 37 MiB | 33 MiB |
| Files after that week, for 197 MB of rows | 276 MB | 239 MB | 301 MB |
| Files after forgetting nine journals in ten, for 116 MB | Not done when the run was stopped at 15 minutes | 255 MB | 255 MB |

fjall was not tuned, and larger blocks would spare it reads. But it writes a whole summary for each change, and rewrites other
mailboxes' rows as it merges. It has no cheap way to forget a range, either. Today's column has facts in leaves of their own, because a
guardian compares with two mailboxes and takes facts from only one. That costs a backlog one more read.

## Writes against reads

A backlog is one read only if each commit rewrites it, or if a day of saves waits in memory, which is 8 GB for 200,000 journals.
In between lies a curve. Before facts had their own leaves, for the week of 1,000 journals:

| Layers at most | 3 | 4 | **6** | 8 | 12 | 24 |
| --- | --- | --- | --- | --- | --- | --- |
| Written for a save | 12,768 B | 5,553 B | **2,680 B** | 2,274 B | 1,861 B | 2,093 B |
| Reads to open a mailbox | 3.3 | 4.5 | **6.4** | 8.1 | 11.4 | 17.2 |

No setting reaches 1.5 KB once the rewrites count. Six is the knee. Writes are also the cheaper side: at 2.1 KB, two million people's
saves in two mailboxes each come to 6 MB a second over all relays, while a storm is short of reads.

## What went wrong

- The first count of live bytes left out the records' headers. A phone's list of seats is smaller than its header, so its segments
  would have looked mostly dead however often they were cleaned. That was found by reading, before it ran.
- The index takes about 150 bytes for each journal, where the aim was a few dozen. With only the newest layer's place in memory it would
  be near that, but cleaning would then have to read each mailbox to learn what is dead.

## Limits

- Forgetting a mailbox writes a record, so a disk that is truly full needs its operator.
- If the whole `index` file is lost, the relay starts empty, and phones refill it.
