# Backing cells up, and restoring them

A service on PostgreSQL copied rows, and a restore replaced each partition. Cells have no single copy to read, and no copy may be rewound.
So a backup reads as an empty twin would, and a restore gives as a twin would. [The rule](../docs/protocol/cells.md#a-backup-is-one-more-twin) is short. The options below were argued, and only the chosen ones built.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does the operator speak to a cell? | One request on each connection, of which the relay remembers nothing. Any twin takes the next, so a lost site or a new layout costs one batch. | As a fourth twin on a `TwinLink`. Rounds, certainty and counts all assume three sites. Nor a copy of a depot's files: it is one disk's word, and fits one layout. |
| Which mailboxes are there? | The lists of two sure relays, joined. A relay stays sure while it is cut off, and may then lack a whole mailbox. | Waiting for a tour of both twins. That fails while a site is away. |
| What shows that a mailbox came in whole? | Its last page names its commits and tips, and the relay looks for them. | The fate of each page, which is lost when a twin takes over. Or the digest, which differs whenever the service has anything newer. |
| What keeps a restored mailbox from counting as current? | New generations, and leaving out the slip's fillings. | Either alone. Fillings that a fast clock has counted could close a gap that opened after the new layout. And without new generations, a cell whose three disks were put back would stay current after its restore. |
| The checksum | For each block, over the backup's name and the block's number, under a key from the service's. | A chain of plain hashes. It cannot tell a swap from a mix or from rot, and anyone could add a ban or a pass. |

**The design's "merges it in as a twin would" loses saves.** A slip counts fresh starts, and a higher count drops all facts. A service that was made anew counts from 0 again, so an old backup's count of 1 dropped what phones had saved since.
Likewise a backup's lifted ban, number 2, lifted a new ban with the number 1. So `Slip::given_to` lowers those counts first. Each has a test that fails without it.

**Without a bucket, a restore would succeed and strand every photo.** The relay would hold its place, so no phone would give it again. A relay with no `[bucket]` now refuses such a page.

## Figures

`cargo test --bench relay -- backup MAILBOXES FACTS`: the development build, one cell on one disk, with 16 phones that each save ten times a second. The machine's 32 cores had a load of 70 to 110 from other work, so the times are upper bounds.

| Mailboxes, and file | Command | Runs | MB/s | Its peak MiB | All relays' CPU s | A save's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000, 114 MB | None | 4 | | 11 | | 21 to 29 |
| | `backup` | 10 | 147 to 223 | 22 | 1.0 | 28 to 115 |
| | `restore` | 11 | 12 to 20 | 43 | 16 to 18 | 31 to 55, and once 527 |
| 24,000, 449 MB | `backup` | 1 | 277 | 22 | 3.5 | 34 |
| | `restore` | 1 | 17 | 43 | 64 | 47 |
| 6,000 with no facts, 13 MB | `restore` | 1 | 4 | 36 | 11 | 42 |

The relays' peak stayed within 15% of what filling them had taken. Two further restores have no figures, since the benchmark's phones then took `Elsewhere` for an error. Any new layout causes that, and they now dial again.

A restore is bound by the relays. Each of the three spends 0.6 ms on a mailbox with no facts, and 20 ms on each further MB. The command's own CPU is 3% of theirs.
It keeps only about two cores of the cell busy. Each twin's bulk lane is one thread, and each batch waits for two rounds, so there is room on larger machines.
At this rate, a cell's 3 million mailboxes of this size take an hour, and a cell that holds terabytes takes days.

`perf` shows no hot spot in a restore: 36% is in the kernel and 14% in libc, and the largest function outside the kernel, BLAKE3's, has 5%.
More batches at once help a little. These are three runs each, in turns, of `backup 6000 100` (199 MB) under a load of about 70:

| Batches at once, and gathered | MB/s | The command's peak MiB | A save's p99, ms |
| --- | --- | --- | --- |
| **6, and 12 MiB** | 17 to 23 | 40 | 45 to 63 |
| 24, and 12 MiB | 22 to 25 | 68 | 55 to 64 |
| 48, and 48 MiB | 25 to 30 | 157 | 61 to 76 |

The relays' CPU was 20 to 24 s in all. So small a gain on so busy a machine did not justify the memory and the slower saves. A twin's one bulk lane is the next thing to try.

## What a tester found

| Order | What came | Cure |
| --- | --- | --- |
| A backup while an import is awaited | It gave up after 30 s, and blamed a mailbox. | A relay refuses at once, and says why. |
| `FILE.partial` is a second name of a whole backup, as a kill amid renaming by links leaves it | That backup was overwritten. | The file must have only that name. |
| A push record crosses between two cells while both are read (found by reading, and played only on stand-ins for the cells) | It was missed. | Two passes under one layout. The first keeps only records that lie in a former cell, so the file hardly grows. Waiting until no record is astray would need every former cell to be up. |
| The service is lost, and a new one imports the same old relay | A wake caught up without an acknowledged save. | The import now [claims](claiming-old-relays.md) the old relay. |

These held on the real programs: a backup and a restore amid a move that was killed at Copying or Handed over, a ban at each stage of a move, a restored ban through a wipe, and two backups restored in either order.

## What is left

- A backup that is killed begins again. So does a restore, under yet another generation.
- A restore does not look whether the bucket has the backup's objects. With another bucket it reports success, and members give those values again once a phone has asked for them.
- A service that is made anew never deletes the old one's stray objects, since its disks have met none of those.
