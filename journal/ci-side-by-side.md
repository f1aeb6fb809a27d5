# CI's stages side by side

**Problem.** CI took 24 to 30 minutes on 32 cores, mostly with idle cores. Its stages took turns, and so did the 15 test programs.

**Choice.** `.ci/run` lists the stages and what each needs, and `.ci/stages.py` starts each as soon as it can.
The service's tests still run alone, since [sharing the machine has failed](bugs/slow-commit-is-given-up-on-a-busy-machine.md). No check was dropped, and no test's time limit changed.

## Measured

One run, on a clean clone with no cached releases, took 1,309 s. Other builds kept the load between 30 and 240 on 32 cores, so only the CPU seconds carry over to a quiet machine.
The releases and their cases were run by hand beside it, because their first design was stopped (see below).

| Stage | CPU seconds | Seconds, under that load |
| --- | --- | --- |
| Build, with benchmarks and bindings | 2,153 | 286 |
| Five earlier releases | 2,221 | 400 |
| Packages for phones, and Kotlin | 1,181 and 120 | Starved; 21 |
| Linters, installs and the generator | 886 | Starved |
| 2,231 tests | 2,366 | 549 |
| 160 cases, and 38 about upgrades | 1,508 and 224 | 538 and 63 |
| Benchmarks, Python's programs, `py_ecc` | 98 | 140 |
| 72 service tests, 24 at once | 3,108 | 293 |

All before the service's tests is 10,800 CPU seconds, or 340 s of 32 cores. The longest chain is the build, the longest case (235 s in an earlier run) and the service's tests.
With about 180 s for the build and 200 s for those tests, that is **an estimate of 10 to 11 minutes**. The releases are not on that chain, but they slow the build.
To go lower, shorten `orphans-of-a-repair-fit-in-memory` and `weekly-wake-grows-with-history`, which took 463 and 313 s here. The next case took 164 s.

## What each change gains

The minutes are estimates for a quiet machine.

| Change | Gain by itself |
| --- | --- |
| One pool for all tests, the longest first | 6 or 7 minutes become about 2 |
| Tests, cases, bindings and benchmarks together | About 9 minutes become the 4 of the longest case |
| The longest cases first | The longest started up to 75 s late in the run above, which had no times yet |
| 24 service tests at once, not 10 | 5 or 6 minutes become about 3 |
| Benchmarks and bindings in the one build | No later stage compiles, or waits long for cargo's lock |
| Releases share two build folders, with the fleet's crate unoptimised | About 3,900 CPU seconds become 2,221. The first figure is projected from 1,550 for the dependencies alone. |
| A cache of the releases | 2,221 CPU seconds become none |

## Tried, or rejected

- **Each release in its own folder, at the lowest priority.** After 456 s all five had only reached the project's own crates, and their cases would have run last.
  They now have the normal priority. The linters and the phones' packages, for which nothing waits, starved too at `nice 19`, and now have 10.
- **Releases with no optimisation at all** would save more, but would change the timing of their cases. Not tried.
- **Temporary folders in memory** would spare the disk, but would bypass fsync.
- **Retries** would hide a real failure.
- **Splitting the core into crates** would save an estimated 10 s of a clean build.
- **Stopping at the first failure.** The other stages go on, so that one run shows all that is wrong.

## Ports

The fleet's tests had fixed ranges inside the one from which the local cluster draws, which was safe only while suites took turns.
Both now claim ports through `kinfold_fleet::ports`, as do the benchmarks and the relays of the socket tests.

A range for each case was rejected: it needs a runner to hand the ranges out, and two runs on one machine would collide.
A case keeps a socket bound to each port instead, without listening. The system then gives that port to nobody, but a relay can listen on it.
