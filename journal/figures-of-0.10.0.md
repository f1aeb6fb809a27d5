# The figures of 0.10.0

**Result:** a lost site no longer pauses a service, and a relay writes a sixteenth as much. Most aims for CPU are missed, and the main benchmark has not moved.
[figures.md](../docs/figures.md) has the commands and targets. This has each run.

## In turns

Release builds of 0.9.0 (eadd0294) and of 66ea3dc0 took turns on 32 cores that ran nothing else. The benchmarks `relay` and `life` were 66ea3dc0's for both, with each commit's own program as the servers.

| | 0.9.0 | 0.10.0 |
| --- | --- | --- |
| One cell: a returning guardian, ms | 26.08, 24.11, 25.23 | 17.95, 15.55, 16.18 |
| With the files evicted | 33.40, 33.35, 35.00 | 25.40, 21.80, 22.30 |
| Four cells: a returning guardian, ms | 50.76, 45.89, 43.56 | 23.61, 21.99, 20.85 |
| With the files evicted | 47.45, 42.15, 43.20 | 28.65, 25.70, 23.75 |
| One cell: a save, ms | 1.274, 1.145, 1.116 | 1.131, 1.090, 1.057 |
| `life`, at 57, 65 and 73 days: a person's day, ms | 32.84, 33.50, 34.46 | 18.84, 19.80, 22.39 |
| Written, MB | 3.984, 4.538, 4.660 | 0.252, 0.286, 0.382 |
| Read, MB | 7.26, 7.90, 8.31 | 2.21, 2.34, 2.45 |
| A guardian's wake, ms | 20.50, 21.92, 22.78 | 9.25, 9.91, 10.89 |
| A returning guardian, ms | 36.91, 43.58, 36.90 | 15.47, 16.23, 19.62 |
| Phones' CPU for a day, ms. Both have the phones of 0.10.0. | 133.7, 132.4, 131.1 | 120.7, 132.1, 134.9 |
| An export, s | 5.921, 4.754, 5.826 | 0.761, 0.851, 0.747 |
| The plain copy after it, s | 0.591, 0.576, 0.587 | 0.576, 0.725, 0.600 |

The host took 7 s of CPU from 0.10.0's last run of `life`. A guardian on one cell took 0.56 of 0.9.0's CPU in [the last comparison](what-a-cell-costs.md#after-the-first-tuning), and 0.64 here. Most of that is 0.9.0 being quicker here.
In `saves` the longest wake took 6.0 to 6.2 s in all six runs, on both programs. Its cause was not looked for.

| `fleet bench`, with no violation | The baseline (50175cb) | 0.9.0 | 0.10.0 |
| --- | --- | --- | --- |
| Facts for each CPU second | 92.2, 95.0, 99.0 | 138.3, 147.7, 149.4 | 146.2, 144.7, 142.9 |
| Phones' CPU, s | | 93.8, 87.7, 86.8 | 90.3, 91.4, 92.6 |
| Relays' CPU, s | | 36.3, 34.0, 33.7 | 32.7, 32.9, 33.2 |
| On time, % | 98.62, 98.68, 98.85 | 99.35, 99.27, 99.49 | 99.34, 99.43, 99.24 |
| The largest process, MiB | 244, 249, 250 | 201, 199, 207 | 207, 202, 206 |

Its mailboxes are young, and phones take three quarters of its CPU. So the relay's gains hardly show.

## Pauses

The longest pause in confirmations, and their p99, in ms. The busy runs were beside the simulations and beside each other, and so not in turns.

| | No fault | A site dies | It freezes | It is cut off |
| --- | --- | --- | --- | --- |
| 0.9.0, busy | 33, 60 | 21,042, 21,220 | 27,300, 27,466 | 23,552, 23,718 |
| 0.10.0, busy | 31, 48 | 35, 52 | 37, 64 | 52, 48 |
| | 38, 62 | 45, 53 | 45, 59 | 38, 50 |
| | 37, 51 | 34, 44 | 28, 38 | 33, 43 |
| 0.10.0, quiet | 31, 28 | 16, 11 | 28, 26 | 30, 26 |
| | 30, 36 | 29, 28 | 17, 12 | 30, 26 |
| | 30, 26 | 30, 26 | 29, 39 | 31, 39 |

Two more runs of 0.9.0 gave no figures, since a phone of the benchmark panicked. In one, a relay had told it `Elsewhere`. The other's message was not kept.

## Side by side

Each ran once on 66ea3dc0, on a busy machine. No simulation had a violation.

| Simulation | On time | Of | Wait in s, p50 and p99 |
| --- | --- | --- | --- |
| `day.toml`, 1 wake | 99.998% | 55,298 | 104,699 and 205,121 |
| `day.toml`, 4 wakes, and `relay-dies.toml` | 99.995% | 56,081 | 36,191 and 100,482 |
| `hour-outage.toml`, with `--relays 12 --cells 1` | 99.08% | 9,804 | 94 and 295 |

The last refused 1,566 of its 53,865 saves as busy. [An earlier build](auditing-cells.md#figures) had 99.65% with three relays. Whether the build or the nine fronts make the difference is not known.

| Overload: guardians who come each second | Caught up each second | A save's p99, ms | Ordinary wakes done |
| --- | --- | --- | --- |
| 107 | 107 | 43 | 100% |
| 201 | 131 | 103 | 100% |
| 402 | 106 | 112 | 43% |
| 1,341 | 119 | 92 | 13% |

A guardian's day took 5.0 MB of flash, where 0.8.0 had taken 3.5 to 3.8 on a quiet machine. The cause was not looked for.

## Phones and smaller simulations

These are of 4184b0f5. Each commit ran its own `network -- bulk`, in turns on a quiet machine. A figure is the median of a run's rounds.

| | 0.9.0 | 0.10.0 |
| --- | --- | --- |
| A put, MB for each CPU second | 291, 315, 262 | 293, 286, 299 |
| An upload to two relays | 104, 103, 94 | 116, 107, 98 |
| A guardian's copy | 216, 243, 209 | 225, 217, 221 |
| Facts a second as a guardian catches up | | 611,077, 549,830, 574,029 |

The simulations had `--set identities=150`, and no violation. With 20 wakes, 99.94% of 8,224 saves were on time. With no relays, 0.74% of 6,645 were.

| Pushes that arrive, with `--cells 1` | Seeds | An online save's wait in s, p50 | p99 |
| --- | --- | --- | --- |
| None | 11 | 35,559 | 86,119 |
| 30% | 11, 12, 13 | 5,486, 5,237, 5,034 | 21,616, 18,898, 23,605 |
| 70% | 11, 13. Seed 12 was cut off by the run's time limit. | 1,565, 1,486 | 6,390, 6,151 |

## Not measured

- With 1,000 identities, the simulations of 20 wakes, of no relays and of pushes did not end in their 400 s. `ten_years` reached year three.
- `network -- latency`, `hour-outage.toml` on real processes, and the wait of a lost site's own phones.
- A relay with a million mailboxes, and the bucket's bytes. [The gate](gate-of-cells.md#refilling-and-restarting) and [objects in cells](objects-in-cells.md) have figures of earlier builds.
