# What the fixes since 0.6.0 cost the main job

`fleet bench`, each commit in turns with 6a26ea1, three runs each. `docs/figures.md` of 0.9.0 lists the last runs.

| Medians, 6a26ea1's first | 1d0ccc8 | 0de4695 | e692df3 |
| --- | --- | --- | --- |
| Acknowledged facts per CPU second | 155, 126 | 159, 125 | 152, 121 |
| Saves on time | 99.32%, 98.92% | 99.42%, 99.08% | 99.43%, 98.82% |
| Largest process | 120, 175 MiB | 123, 171 MiB | 122, 175 MiB |

`fleet sim` on a day of 4 wakes had 99.995% of saves on time at 0de4695, as at 6a26ea1.

The fixes were measured only together. By reading, the likeliest causes are the relay's sync before each answer to an upload, the second copy of a
phone's log, which is also kept in memory, and the third sync of each write to the vault. Nothing was tuned. Each file in [bugs/](bugs/) has its own cost.

Earlier runs of the same benchmark, by their medians: 0.6.0 did 1.2 times as much for its CPU as 0.5.0, and 1.6 times as much as the baseline, 50175cb.
