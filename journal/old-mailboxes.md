# A relay whose mailboxes are old

**Decision:** old epochs leave a mailbox's head, small leaves are joined, a busy relay commits once in 15 ms, and cleaning runs in long stretches. No stored format changes.
Age now costs a visit next to nothing. **The aims for CPU are missed:** 15 ms for a person's day, and 15 for a returning guardian.

## The problem

No benchmark aged a relay's mailboxes. `--bench life` does, with real phones, and showed three faults in the depot:

1. Once a head passed 128 KiB, its whole table of statements went into leaves. The daily challenges and proofs then shared a leaf with the oldest epochs, and each of them read and wrote that leaf.
2. Each visit decoded the list of all leaves, which grew by over 500 a year.
3. A bin kept one leaf in memory, while a transfer goes to and fro between three devices' logs.

## All together

All figures are from builds without link-time optimisation, on a machine with two or three times as much work as cores. That adds about a third to CPU times, so only runs side by side compare.
Each is one run. These two relays shared one core, with mailboxes of 45 days and the first version of the long cleaning:

| | Before | After | Aim |
| --- | --- | --- | --- |
| CPU for a person's day, ms | 45.7 | 32.5 | 0.43 times |
| Written, MB | 3.15 | 0.30 | 0.3 |
| Read, MB | 6.8 | 2.3 | |
| A guardian's wake, ms | 30.4 | 16.2 | |
| A returning guardian, ms | 60.7 | 39.1 | 0.26 times |
| Its reads, and their MB | 521, 16.6 | 302, 5.2 | |

With six wards, a guardian's wake took 5.50 and 4.97 ms after a year, and 5.40 and 4.99 ms with young mailboxes. The aim was 1.2 times.

## What each change gains by itself

The first three and the lone relay's pace were measured in earlier trials on 0.9.0, with one switch for each.

| Change | Gain | Cost |
| --- | --- | --- |
| **Only rows about old epochs share a leaf.** `Bin::epoch_of` says which those are. | With the next: a day's CPU 1.44 times, and writes 4.7 to 0.41 MB. In the test, a challenge writes under 3 KB in place of 140. | None. An old leaf is split when it is next changed. |
| **Small leaves are joined,** into 16 KiB and then 128 KiB. The newest two of each log stay. | A guardian's wake after a year: 11.5 to 6.4 ms | Each fact is written once more. A commit may read up to 16 leaves, perhaps on a link's thread. It joins once at most, so an old list shrinks over weeks. |
| **One leaf of each log stays in memory,** up to eight. | A returning guardian: 27 to 5 MB read, and 5 to 10% of CPU | They count against `cache_bytes`. |
| **What is half due leaves the head whenever that is written anyway.** | A head takes 57 KB in place of 68, and a day's log 231 KB in place of 271. The puppets' guardian on a cell: 16.3 to 14.8 ms. | 8% more reads for a returning guardian |
| **A cell commits once in 15 ms,** and not 10. | A save on a cell: 1.32 to 1.21 ms, at 700 a second | Under load each round waits up to 5 ms longer. With 20 ms a save took 1.14. |
| **So does a lone relay,** unless one mailbox has had the last two commits to itself. | 6% of a day. On the loaded machine nothing, since slow syncs gather by themselves. | Up to 15 ms for each confirmation, above 66 commits a second |
| **Cleaning goes on for 16 segments more** than it must. | After a year, a person's day adds about 245 KB to the log in place of about 345. In the test it moves less than half as much. | It comes in bursts. The files stay within the same bound. |
| A patch's search steps over bytes that differ. A sync copies no list of segments. A cached head is read without hints. A run's index is decoded in place. | They had been 3%, 1%, under 1% and under 1% of the profile. Not timed apart. | None |

### Why cleaning moved facts again and again

A fifth of what a relay writes lasts. The files may be one and a half times what is live, so a segment must be two thirds live to stay. Cleaning one segment at a time mixed what it moved with new records,
and such a segment soon had to be cleaned again. A long stretch fills segments with lasting pieces alone.

The first version went on only while segments were at least half dead. That halved the moves in a new log, and gained nothing in one that was already mixed: 336 and 355 KB a day in two months.
Without that condition the mixed log took 364 KB a day for one month, and then 226 and 264.

## What was not worth it

| Trial | Result |
| --- | --- |
| Facts leave a rewritten head from 4 KiB | The head takes 51 KB, but a returning guardian makes 350 reads in place of 310. A cold storm is short of reads. |
| Facts are due at 24 KiB | More is written, and not less: 243 KB a day against 228. |
| Raising glibc's thresholds for `mmap` and trimming | Nothing for a guardian on a cell |
| One network thread | 2 to 3% on one cell, and 13% on four that share eight cores. A storm's handshakes need more. |
| Copying an aged world for each run | A copy of a vault never signs, so a world goes on in place. |

## Where the rest goes

The profile is flat, and the CPU's caches are probably cold: a handshake took 0.46 ms among devices, and 1.6 ms for a guardian who came alone. These shares are from before the smaller heads and the pace.

| % of CPU | A day, alone | A returning guardian, alone | The puppets' guardian on a cell |
| --- | --- | --- | --- |
| Handshakes | 19 | 5 | 3 |
| Taking goods, with their signatures | 7 | 14 | 21 |
| Loading mailboxes | 9 | 9 | 3 |
| Comparing and sending | 6 | 23 | 20 |
| Saving mailboxes | 5 | 9 | 8 |
| Commits and syncs | 11 | 7 | 9 |

Sockets, thread switches and the links between twins take most of the rest. A returning guardian brings 147 signatures and 1.3 pairings, which are half of its instructions.
Proofs for each device's challenge are most of those, so fewer challenges would gain more than anything that is left in the relay.
On four cells a guardian costs about twice what it does on one: 27.9 against 12.6 ms, with 32 at once. Its facts cross a second link, and twelve relays commit for it in place of three.

## In turns with 0.9.0

Release builds of eadd0294 and efaeb0f0, three times in turns, on 32 cores that ran nothing else. `life`, a lone relay, mailboxes of 57, 65 and 73 days.
The host took CPU from the first pair of runs and from 0.9.0's second. efaeb0f0 lacks the cheaper cleaning. Both had this tree's phones.

| | 0.9.0 | efaeb0f0 | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| A person's day, ms | 36.8, 37.3, 36.1 | 32.6, 24.3, 23.3 | 0.66 | 0.43 |
| Its writes, MB | 4.06, 4.46, 4.65 | 0.31, 0.31, 0.42 | 0.069 | 0.067 |
| A returning guardian, ms | 41.5, 69.0, 42.1 | 27.2, 19.5, 22.3 | 0.53 | 0.26 |

On one cell, `relay -- guardians 1000` gave 19.6, 13.9 and 15.0 ms, and 33.4, 20.2 and 21.5 with the files evicted.
It has no partner: on 0.9.0's service that benchmark and `saves` ended in a panic in all three runs. `saves` on the cell was cut off by the run's own limit of 50 s.
Neither panic came again without limits on the time, so those limits may have caused them. [The repeat](what-a-cell-costs.md#after-the-first-tuning) has both partners.
