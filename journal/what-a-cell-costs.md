# What a cell of twins costs, against PostgreSQL

The design's prototype needed 11.5 ms for a returning guardian and 1.07 ms for a save, but its twins checked no signatures and it had no slips, sums or pushes.
The targets are half of 0.9.0's CPU for the guardian, and less than 0.9.0's for the save.

## The first measurement

`cargo bench -p kinfold --bench relay -- saves 1389 PROGRAM` and `-- guardians 1000 PROGRAM`, each with the release build of its own commit.
The two commits ran in turns on 32 cores that did nothing else. The figures are CPU ms of all servers together, for one cell.

| | 0.9.0 (eadd0294) | Its relays alone | Twins (3f1b4715) | Ratio of the medians | Target |
| --- | --- | --- | --- | --- | --- |
| A returning guardian | 26.4, 24.9, 23.0 | 13.2, 12.4, 11.4 | 19.9, 18.3, 17.8 | 0.73 | 0.5 |
| The same with the files evicted | 38.6, 32.3, 29.5 | 16.1, 13.9, 13.1 | 29.0, 30.8, 28.6 | 0.90 | |
| A save, at 1,389 a second | 1.05, 1.09, 0.97 | 0.56, 0.59, 0.52 | 1.17, 1.09, 1.02 | 1.03 | Under 1 |

Both targets are missed. Nothing had been tuned or profiled at that commit.

The guardians were served sooner: 800 of them, eight at a time, took 4.6 to 4.9 s against 9.3 to 9.9 s. The slowest took 63 to 70 ms against 198 to 235 ms.

[A later entry](old-mailboxes.md) has the first profile of a cell, and what was changed after it.

## After the first tuning

The same commands, with release builds in turns on 32 quiet cores. [old-mailboxes.md](old-mailboxes.md) has the changes.

| | 0.9.0 (eadd0294) | Twins (eef7eb83) | Ratio of the medians | Target |
| --- | --- | --- | --- | --- |
| A returning guardian | 27.7, 28.3, 28.4 | 16.2, 15.7, 13.7 | 0.56 | 0.5 |
| The same with the files evicted | 33.4, 40.7, 36.2 | 22.8, 22.0, 19.7 | 0.61 | |
| A save, at 1,389 a second | 1.13, 1.10, 1.01 | 1.01, 0.98, 0.96 | 0.90 | Under 1 |

0.9.0's guardian took 24.9 in the first measurement and 28.3 here, so about a third of the better ratio comes from that side.
