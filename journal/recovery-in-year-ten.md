# Where a recovery's time goes after ten years

**Problem.** A recovery in year ten takes about 12 times as long as in year one. The target is 4. A profile over 700 epochs had shown 81% in pairings, so the plan was one weighted check for each deal.

**That guess is wrong for the benchmark that gives the 12.** `ten_years` deals anew at every fifth operation, so a new phone unwraps old keys and combines few. One run at 59cae795, optimised without LTO, on a busy machine:

| Year | 1 | 2 | 4 | 6 | 8 | 10 | 1, in turns with 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Recovery, s | 0.7 | 1.6 | 4.4 | 6.4 | 9.5 | 9.8 | 0.9 |

That is about 4 ms for each of 2,350 epochs. `perf` then watched the new phone's wakes in three more recoveries:

| Share | Work |
| --- | --- |
| 31% | The relay writes pages. 13 of those points are the simulator's store in memory, which looks each row up afresh. |
| 17% | Ed25519, for old epochs' statements and for runs |
| 12% | `credit`, which unfolds and saves every guardian's cover for each later epoch |
| 10% | The rest of storing runs |
| 9% | The flush: indexing, and the look for replaced values |
| **4.6%** | **Pairings, for commits** |

Batching the pairings would gain under 5%, so it was not built. **The target is missed.**

**What could reach it.** The time must fall by nearly two thirds, and no line above is that large. So less must cross before the phone can work:
old epochs' receipts and votes, and the stripped facts below the last compaction, could follow in later wakes. That changes when a phone counts as caught up, so it needs a model first.
A smaller gain: `Folded::unfold` replays all retirements for each old cut (8%).

## A waiting run is not read again and again

For each run that it sent, `write_runs` sorted all lacking branches again, and read the next row of each until one could go. That grows with the square of the logs.
Within a page it now sorts once, and notes which ancestor a branch waits for. The runs and their order are the same.
After 40 recoveries, 81 runs took 941 reads in one page. A test now allows three for each run.
A second reading agrees: a run is passed over only while the peer lacks an ancestor, and its row is checked in full before it goes. Only the branch that was sent changes its turn. The 1,395 tests of the node suite pass.

**In year four it gains nothing that can be measured.** One optimised build with a switch played `ten_years 4`, and then recovered in turns, at a load of 86. These are seconds of the thread's CPU:

| | Before | After |
| --- | --- | --- |
| Year one | 1.26, 1.42, 1.36 | 1.39, 1.37, 1.33 |
| Year four | 4.13, 4.87, 4.12 | 4.31, 4.64, 4.07 |

Year ten was not timed, since a year took two to four minutes there. Each page still reads every lacking branch once, and a recovery of 160 MB has many pages. That may be why so little went.
