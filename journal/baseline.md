# The baseline

The tag `baseline` is commit `50175cb`. It is the first on which `kinfold demo` passes and the
benchmark of the main job has its final workload. Later versions are timed against it, alternately
and on one machine, with the same command:

```sh
cargo run --release -- fleet bench                    # add --identities 40 on two cores
```

## Figures

Three runs in a row on a 32-core AMD EPYC virtual machine with a virtual disk. Other jobs kept its
load average between 70 and 200, so the waits are noisy and the CPU figure is the one to compare.
No run broke a promise.

| 200 identities, 604 phones, 18,000 saves | Run 1 | Run 2 | Run 3 | `--identities 40` |
| --- | --- | --- | --- | --- |
| Acknowledged facts per CPU second | 119.8 | 118.1 | 115.7 | 98.3 |
| On time | 82.4% | 92.9% | 92.3% | 87.4% |
| p50 wait, s (floor 4.76) | 6.39 | 5.46 | 5.51 | 6.04 (floor 4.78) |
| p99 wait, s (floor 22.48) | 25.18 | 23.74 | 23.84 | 24.20 (floor 23.89) |
| Peak memory of the largest process, MiB | 259 | 247 | 255 | 75 |
| CPU seconds: hosts, relays | 119, 31 | 120, 33 | 122, 34 | |

## Why this workload

A save with 4 wakes a day takes about 11 hours, nearly all of it sleep. The benchmark keeps what a
wake has to do (60 saves and 12 wakes for an identity in a day, 30 journals on a guardian, an
operation for every 125 saves) and shrinks the day to 24 seconds. So a fact carries its real share
of handshakes, opens and fsyncs, which is what most of its cost is. A benchmark with everyone online
would hide those.

A wake then lasts 2 seconds, and every 20 ms of latency is 1% of it. The on-time share here measures
latency, and is not the share that the 99% target means. [on-time.md](on-time.md) has that one.

## What went wrong

- The first workload left one quiet day at the end. On a busy machine over 1% of saves missed a
  window and were never acknowledged, so the p99 wait was infinite. The tag waited for a longer tail.
- Two speed changes (`ded7bcb`, `0246034`) landed in those minutes, and are inside the baseline.
  Gains measured against it leave them out.
