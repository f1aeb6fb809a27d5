# What the fixes since 0.6.0 cost the main job

`fleet bench`, 6a26ea1 and 1d0ccc8 in turns, three runs each. [figures.md](../docs/figures.md#the-main-benchmark) lists the runs.

| Median | 6a26ea1 | 1d0ccc8 |
| --- | --- | --- |
| Acknowledged facts per CPU second | 155 | 126 |
| Saves on time | 99.32% | 98.92% |
| Largest process | 120 MiB | 175 MiB |

The fixes were measured only together. By reading, the likeliest causes are the relay's sync before each answer to an upload, the second copy of a
phone's log, which is also kept in memory, and the third sync of each write to the vault. Nothing was tuned. Each file in [bugs/](bugs/) has its own cost.

Earlier runs of the same benchmark, by their medians: 0.6.0 did 1.2 times as much for its CPU as 0.5.0, and 1.6 times as much as the baseline, 50175cb.
