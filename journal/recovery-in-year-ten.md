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

Batching the pairings would gain under 5%, so it was not built. Nothing else was changed, and **the target is missed.**

**What could reach it.** The time must fall by nearly two thirds, and no line above is that large. So less must cross before the phone can work:
old epochs' receipts and votes, and the stripped facts below the last compaction, could follow in later wakes. That changes when a phone counts as caught up, so it needs a model first.
Smaller gains: `Folded::unfold` replays all retirements for each old cut (8%), and `write_runs` sorts all lacking branches again for each run.
