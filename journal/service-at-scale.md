# The service at scale

**One cell carries the peak of 2 million people and half their storm, and two cells just carry all of it. Saves go on 22 to 28 s after a site is lost.
Four cells carry 2.3 times the load of one, and less with more relays.**
`docs/figures.md` of 0.9.0 has the last figures. The first trials come first here, then [four more rounds](#four-more-rounds), and last [the release candidate](#the-release-candidate).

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

## What the first trials left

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

## Four more rounds

These had nine relays, and took 253 core-hours. Each round has other machines and several changes, so none shows what one change gains. [storm-on-a-cell.md](storm-on-a-cell.md) has the changes.

| Round | 1: 0fbced39 | 2: 7d1e12f8 | 3: 63d1c75e | 4: 62263e2f |
| --- | --- | --- | --- | --- |
| Its main change | Slabs, and leaves from any copy | No swap waits for a lock | Lost heads are read after the commit | A refused guardian goes ahead |
| On time at the peak, with wakes of 20 and 90 s | 87.8%, 97.9% | 91.4%, 98.1% | | 92.4%, 98.2% |
| One cell, 324 guardians a second, within 10 s | 44% | 96% | | 100%, from cold |
| 675 a second, from cold | Given up | 19% on one cell, which had lost a standby | 98.4% on two | 99.985% on two |
| The failover after a power loss, and after a cut | 27 s, 21 s | | 25 s, 27 s | 22 s, 23 s |
| On time in those two loads | 67%, 55% | | 90%, 87% | 88%, 79% |

- **We expected bytes to be the limit in round 1, and it was row locks.** Seven or eight of nine relays waited for another's commit, and the primary was mostly idle.
  The queue also kept itself going: after a failover at the plain peak, commits took about 1 s, and not 18 ms, until the load ended. Since round 3 they recover within 15 s.
- **Since then, the limit of a storm is the copies' links.** At twice its capacity, one cell refused guardians and kept 82% of saves on time. A third of the guardians gave up after 60 s.
- **Uploading a backlog in one minute leaves a slow standby gigabytes behind.** In round 2, one fell out of the kept log, and in round 3 two were behind during the storm. In round 4, those of the two cells had caught up.
  That round's upload to one cell took 100 s where the earlier ones took 50, [because of its machines](#the-slow-upload).

### Where a failover's time goes

In the power loss of round 1, by the servers' logs:

| Seconds | |
| --- | --- |
| 22.4 | Patroni's lease of 20 s runs out. It starts afresh if etcd has to elect a leader. |
| 2.2 | The best standby asks the dead primary, and is promoted. |
| 2.1 | The other asks it once more, and then follows. |
| 0.2 | Relays find the new primary. |

Only the last line is ours, so nothing was changed. A phone then asks again within 2 s, and a relay may keep its confirmation for 2 s more.
The slowest saves took much longer, above all in round 4. There three relays shared each machine, and the bucket's machine served another run too.
A save counts as confirmed only once its device has nothing left to send, and [most of those had a photo](#the-tail-after-a-failover).

### Cells and relays

On round 3's code, with each copy on one core. Each entry is the share of saves on time.

| Saves a second, for one cell and for four | One cell, 3 relays, two runs | Four cells, 3 relays | Four cells, 12 relays |
| --- | --- | --- | --- |
| 127; 444 | 94%, 94% | 94% | 90% |
| 255; 903 | 96%, 96% | 96% | 88% |
| 499; 1,768 | 93%, 94% | 95% | 82% |
| 733; 2,602 | 93%, 95% | 91% | 54% |
| 1,133; 3,925 | 82%, 64% | 64% | 33% |
| 1,514; 5,257 | 37%, 53% | 32% | 3% |

No step reached 99%, so we took 90% as carrying a load well. That was chosen after the runs.
With 12 relays, a cell gets more and smaller commits, and a third of the swaps were lost. The primaries were as busy at the first step as at the last.
Fifteen relays on 20 cells of full size, as the guide has for 20 million people, were not run. Nor were two small cells.

### An hour without a site

The first two runs of `hour-outage.toml` shared a machine whose load average reached 270, and the last two one where it reached 150. No history had a violation.

| | Notes on time | Late for a wake in the failover | For a contact of under 0.5 s | Other late saves |
| --- | --- | --- | --- | --- |
| Killed: seed 21, on 8414cf58 | 98.0% | 87 | 72 | 10 |
| Cut off: seed 22, on 0fbced39 | 99.5% | 15 | 18 | 0 |
| Killed: seed 21, on 6b91f0fe | 98.1% | 82 | 63 | 16 |
| Cut off: seed 22, on 6b91f0fe | 98.9% | 16 | 40 | 13 |

**The hour itself costs almost nothing, and its first 25 s up to 1%.** A wake of 10 s that falls within the failover is lost, and Patroni allows no shorter lease. In seed 21, one such wake held 49 notes.
The checker also counts a contact of a few milliseconds as enough for a save. Most of the other late saves of the last two runs fell in the same two stretches of both, which points at the machine.
We found nothing to change.

The script packs 15 days into the hour, so most rosters change and only a seventh of the saves count. A few busy people then decide the share.
In seed 21 a fifth of all saves are never acknowledged. The nine people with the most of those had each lost three guardians or more.

### Runs that went wrong

- Round 2 reported one guardian that was told "caught up" and lacked backlog. That was [most likely the check's own mistake](changed-checks/storm-count.md). It did not recur in 33,480 later returns, but none of those ran out of time.
- Two runs of four cells filled their hosts' disks with earlier runs' files. One ended in set-up. In the other, 56 of 63 hosts ended, and the audit reported 41,325 violations.
  All that it listed were facts that no quorum held, as is to be expected with so few hosts left to ask. The disks were not checked. Its first three steps had 94%, 96% and 95% on time.

## The tail after a failover

The 25,000 online phones of `site-loss.toml` and their servers take 19 cores. A sixth of that on one busy machine had a median of 4 s with no fault at all. So these need more machines:

1. What do the saves wait for that are confirmed long after commits have resumed: a photo, a full link, or a relay's `busy`?
2. Commits stand still for a few seconds about 8 s after they have resumed, while the primary still sends its log. Does vacuum write that log?
3. Does the tail of round 4 come back if three relays share a machine, as they did then?

A build for the purpose logged the state of each device that had waited for 4 s. The primary's site was cut off ten times, in 74 core-hours, and no audit found a violation.

| Build | Relays on a machine | Seconds until commits resume, to within 2 | p99 of online saves | Not confirmed in their wake, of 70,000 |
| --- | --- | --- | --- | --- |
| As in round 4, and a few commits more | 1 | 26, 27 | 27 s, 30 s | 0, 0 |
| With vacuum at a tenth of its speed | 1 | 24, 28 | 25 s, 36 s | 0, 61 |
| As in the first row | 3 | 26, 26 | 28 s, 29 s | 1, 0 |
| Notes go with the question | 3 | 22, 29 | 26 s, 30 s | 1, 6 |
| And lone heads share a query | 3 | 28, 27 | 31 s, 29 s | 8, 4 |

**We had suspected a regression between rounds 3 and 4, and found none.** One build gave both the best and the worst result, two minutes apart. In the worst, the machines' hosts withheld
20 to 50% of the CPU time of the primary and of a relay. Three relays also kept their machine's tunnel 60 to 88% busy. Those differences are larger than what our changes gain, so the table shows no gain.
The logs did show why a slow machine costs a few phones so much:

| Cause | Seen | Change | What it gains by itself |
| --- | --- | --- | --- |
| A crowded relay refuses the question of a device that has a photo to give. The notes that the failover had dropped waited for that answer. | Five refusals in a row, with waits of up to 14 s. Nearly every device that still waited after 10 s had a photo, except in the worst run. | Pending notes go with each question while the cell is out of reach. | They are stored by the first commit. It costs their bytes again every 1.5 s, for a minute at most. |
| A device that was refused gets in line with its next question. But each note that it saved meanwhile made the relay forget that. | The same devices, above all those of busy people | Only a question or a page makes it forget. | One refusal in the test, and not one for each note. It was not in these runs. |
| After a failover, thousands of links each want one head. Each took its own query, on one of six connections. | In the worst run, 400 heads a second on a relay, and questions that waited for 9 s | Those that wait for a connection share a query. | Saves and questions waited 6,200 s in all on three relays, after 24,500 and 19,500 in the two runs before. |

The report cannot show the first gain, because it counts a note as confirmed only once its device is idle. So it now has a line for people with no photo.
A photo still waits for as long as its relay is crowded, and then up to 16 s more.

**Vacuum does write that log.** It wrote 165 MB in one second, 12 s after commits had resumed, and the standby fell 64 MB behind. With `autovacuum_vacuum_cost_limit` at 200, it wrote about 35 MB a second for 25 s,
and the standby stayed within 5 MB on quiet machines. We left it at 2,000. The pause is a second or two, and four minutes do not show that the slower vacuum keeps a full cell's disk bounded.

### The slow upload

A commit waits for the faster standby. In round 3, one standby of the first cell received a flat 70 MB/s, and the other 120 to 200. In round 4, both received a flat 60 to 75 MB/s, even while the primary was idle.
So the links were the limit. Side by side on one machine, the builds of those two rounds uploaded the same backlog in 36 and 40 s.

## The release candidate

The way in which relays commit has changed since round 4, so its three questions are open again. There are two more:

1. Are 99% of saves on time with the wakes of 300 s that phones have in life?
2. Do 12 relays still halve what four cells carry, if each relay has a machine and a tunnel of its own?

These ten runs of 3052ca17, and one of round 4's build, took 216 core-hours on three sets of machines that shared nothing. Every run ended with an audit, and none found a violation.
`docs/figures.md` of 0.9.0 has all but the following.

**The storm on two cells missed 99.9%, which round 4 had met.** We suspected the new code, and so ran both builds on the same machines:

| In this order | Guardians within 10 s | Their p99 | Saves on time | Most CPU time withheld from one relay | The backlog's upload |
| --- | --- | --- | --- | --- | --- |
| 3052ca17 | 94.72% | 21 s | 76.5% | 33% | 52 s |
| 62263e2f, as in round 4 | 99.71% | 7.4 s | 74.6% | 20% | 54 s |
| 3052ca17 | 99.68% | 7.6 s | 71.7% | 15% | 50 s |

So these machines were slower than round 4's, and three runs show no difference between the builds. Two cells of this size have no room to spare. The upload that had taken 86 s in round 4 took 54 with the same build.

| Saves a second, for one cell and for four | One cell, 3 relays | Four cells, 3 relays | Four cells, 12 relays of 2 cores |
| --- | --- | --- | --- |
| 127; 444 | 94% | 94% | 87% |
| 255; 903 | 96% | 96% | 87% |
| 499; 1,768 | 94% | 94% | 77% |
| 733; 2,602 | 95% | 92% | 54% |
| 1,133; 3,925 | 91% | 84% | 26% |
| 1,514; 5,255 | 88% | 61% | 8% |

- **The ratio fell from 3.5 to 2.3, because one cell gained a step and four did not.** At the fifth step each of the four primaries was about as busy as the single one, but the three relays had 3.5 times the load. Their tunnels may have been the limit. Six relays were not tried.
- **We had guessed that shared tunnels held the 12 relays back, and they did not.** With a machine each, and with the new commits, they did no better than in round 3.
- **No "caught up" was false in 60,480 more returns.** But no guardian ran out of time, so the case that [the earlier alarm](changed-checks/storm-count.md) was blamed on did not arise. That cause is still not proven.
- The failovers had no long tail. Earlier builds also had none on good machines, so these four do not prove that our changes cured it.
