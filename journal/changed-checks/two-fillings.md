# A relay may hold two fillings of its cell

| Check | Was | Is |
| --- | --- | --- |
| The hostile simulator's bound on a relay's bytes (`check/bounded.rs`) | 5/4 of the limit and one statement, whoever gave them. | The same, and exactly the bytes by which frames of its twins have made it grow past 5/4, up to three times the old bound. That counts only once a relay of the trial has lost its disk or had it put back, and never on a relay with a bucket. |

The old bound [was stricter than the promise](../bugs/small-relay-passes-its-limit.md), and no relay could keep it without giving up confirmed saves.
Every other trial has the old bound, and what phones give still counts against it in all.
It is looser in one thing: those bytes stay allowed for the rest of the trial, even if a compaction frees them.

**Second reader** (a model): looser, for a sound reason, but by more than this page says. It is no exemption for one seed. The manual of 6ebbfb12 already let a relay of a cell pass 5/4 with what its twins have taken (`limits.md`), though it also listed this seed as a known issue. The new check has a cap, which the manual lacks.
It no longer catches three things.

- **A relay that takes too much from phones, once its excess has gone.** `twins_excess_bytes` only grows, and outlasts a wipe, a put-back and a compaction. Phones may then fill that allowance, so what they give does not always count against the old bound. The manual does not allow that.
- **A relay that stores more than its twins had.** The allowance is the relay's own growth during any frame of a twin, so a duplicate or a leak there excuses itself, up to the cap. The manual does not allow that either.
- **An excess in a cell that has lost no disk.** `put_back` also names a relay with one rotten row, and a relay of any cell counts for all. The excess from before the fault is then allowed too. The manual allows this one.

To mend it, lower the allowance after each step to what the relay still holds past 5/4, and keep it with a disk's snapshot. Count only a wiped, replaced or put-back disk of the same cell. Demand that what a twin's frame adds is no more than the weight of the goods in it that the relay lacked.
The new unit test pins the sum, but neither the counting nor when it applies. A planted relay that takes from phones past its reserve, after two fillings and a wipe, would show both.

**Mended.** After each step the allowance falls to what the relay still holds past 5/4 (`testing/cluster/excess.rs`, with a unit test). It counts only in a cell of which a disk was wiped, replaced or put back, and rot no longer opens it.
It is not kept with a snapshot. A relay that starts gets back what its disk then holds past 5/4, up to the most that twins had ever brought it. That also covers a crash that undoes a compaction.

With this check, 7bd23392 passes the seed that showed the need.

**Still looser.** A duplicate or a leak during a twin's frame excuses itself, up to the cap. A relay that once had an excess can turn the 16 KiB of its last statement into allowance at each restart, up to that old excess. No planted bug shows either, and no test pins which cells count.

**Second reader** (a model), of the mending: stricter than 33531462. The allowance is never more than the former sum, and neither rot nor another cell opens it. What is still looser is stated rightly. [More wipes](wiped-twins.md) open it now.
