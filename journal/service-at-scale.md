# A first look at the service at scale

**One cell carried the peak of 2 million people, but only a fifth of their storm. Four small cells did as well under 3.5 times the
load as one did.** No run broke a promise. Each figure is of one run, on code from before the release.

## One machine

`cell-cost.toml` on 32 quiet cores, with PostgreSQL 15. The storm was 135 guardians a second on cold servers, and all caught up in 10 s.

| CPU ms | Phones | Relays | Primary | Each standby |
| --- | --- | --- | --- | --- |
| A save, at 1,349 a second, with its share of wakes and photos | 5.7 | 1.9 | 1.1 | 0.22 |
| A returning guardian | 103 | 30 | 16 | 5 |

So a primary's core carries about 900 saves or 65 guardians a second.

`tools/pinned_cells.sh`, with an earlier `cells.toml`, failed to show how cells add up. The phones took 14 to 18 cores and shared one disk
with the databases, and saves waited for seconds while four cells were two thirds busy. A full storm's phones would need 67 cores.
That left two questions for more machines:

1. Does one cell in three sites carry 1,389 saves and 667 returning guardians a second? What do a power loss and a cut cost the slowest 1%?
2. Do four cells carry 3.5 times the load of one?

## One cell

`cell.toml` on virtual machines: 3 copies and 6 relays of 8 cores each, and 108 hosts. Sites were 3 ms apart, and phones 60 ms away.
Of 90,720 identities, 12 (0.013%) had their full 50 MB. **Each machine's traffic passes a tunnel, and the primary's took a whole core at
350 to 380 MB/s.** A real network would carry more.

| First run, PostgreSQL 15 | Result |
| --- | --- |
| The peak, 1,376 saves a second | Relays took 5.7 cores, the primary 3.0 and each standby 0.4. The primary sent 198 MB/s, or 144 KB a save. |
| With 324 guardians a second, for 20 s | **16% within 10 s,** p99 53 s. About 100 a second were served. |
| With 675 a second, on cold servers | **None within 10 s,** and 69% gave up after 60 s. Saves went on, with a median of 1.4 s. |
| 324 a second again, many with two backlogs | 19% within 10 s, and 12% gave up. |
| The primary's site lost power, at the peak | Saves went on after about 24 s. The old primary was copied afresh, 16 GB, and streamed 142 s after its machine was back. |
| The audit | All 28.8 million acknowledged facts were on a quorum, and all 248 recovered identities were whole. |

That power loss killed the servers without closing their connections, but dropped no unsynced write.

In the cold storm, the primary's link was full while the standbys were 98% idle and the relays 80%. A relay gave its own site's standby 500 ms for a
read, the wait behind other reads included, and then left it alone for 5 s. Now that wait does not count, and a standby has the cell's deadline.
The price is that a standby which hangs holds a site's backlogs up for 2 s.

| Second run, PostgreSQL 18 | Result |
| --- | --- |
| 332 guardians a second for 13 s, with the peak | **34% within 10 s,** p99 30 s. About 120 a second were served. |
| The primary's site was cut off for 40 s, at the peak | Saves went on after about 29 s. |
| The audit | All 1.2 million acknowledged facts, and a backlog of 4.6 million, were on a quorum. |

The second run had other changes too, and a shorter storm, so it does not show what that change gains by itself. The primary still sent 273 MB/s, more than
all relays sent to phones.

## Four cells

`cells.toml`, with each copy on a machine of one core, and 3 relays of 8 cores. Wakes last 5 s.

| One cell: saves a second | On time | Median upload | Four cells: saves a second | On time | Median upload |
| --- | --- | --- | --- | --- | --- |
| 366 | 70% | 1.2 s | 1,314 | 70% | 1.2 s |
| 737 | 33% | 7.9 s | 2,610 | 36% | 3.8 s |
| 1,119 | 14% | 21 s | 3,975 | 20% | 18 s |
| 1,491 | 8% | 31 s | 5,226 | 10% | 27 s |
| 1,870 | 2% | Never | 6,531 | 3% | Never |

These cells are tiny, and their primaries were full from the first step on. So this shows that they fill in step, and not a load that either carries well.
Two cells, and cells of full size, were not run.

## What is left

- **The primary's bytes.** It sends each head whole, and heads take 24 KB a journal. It also sends all leaves for the relays of its own site.
- **Uploads write three times their bytes of log,** which the primary sends twice.
- **A relay has 32 places in its line, however slow its cell is.** The relays refused guardians while their cores were idle. More places were not tried.
- **The slowest 1% through a fault is not known.** The loads were so short that over 1% of saves outlasted their wake or their phase, with or without a fault.
  A relay also keeps a confirmation for up to 2 s if nothing waits for it, and `upload` includes that. Use wakes of 60 s and loads of five minutes.
- **Only 84% of saves were on time at the plain peak,** in a load of 20 s, and the median was 0.8 s over its floor. The cause was not found.

## Questions for the next runs

The phones of one storm need 67 cores, and one machine has no delay between sites and no power to cut. So these need more machines again:

1. Does one cell in three sites now carry 1,389 saves a second with 99% on time, and with them 667 returning guardians a second, also from cold?
   If its machines' links are the limit, do two cells?
2. What do the slowest 1% of saves wait when the primary's site loses power, unsynced writes included, or is cut off?
3. Do four cells carry 3.5 times the load that one carries well? The steps must bracket the load at which a cell fills.
