# Returning relay renews cell

**Promise.** P227 (relays or a site can be lost or added at no cost), P242 (a site that is away for weeks), P252.

**Trigger.** A relay is cut off or frozen for over 30 days without a restart (the script moves PostgreSQL's clock). Any other relay connects meanwhile. The first comes back. By the code, a primary's clock that jumps 30 days does the same to running relays.

**Expected.** Nothing. **Came.** "the cell was put back": all partitions get a new generation, and `sync` fails until that journal's quorum has woken. The service would also no longer own its bucket.

**Cause.** `sign_in` (watch.rs:108-126) deletes `writers` rows unseen for 30 days, and reads a missing row as `commits = 0`, which is less than `confirmed`.

**Repeats** 2 of 2. CONTROL=1 (no days pass) passes.

**Cure.** Note in `cell` the time up to which rows were pruned, and take a missing row for a loss only if the relay's last commit (by the store's clock) is later.

Found by the tester of the operator's tools (a model).

**Fix.** A pruned row leaves its last commit in `former_writers`, so no clock decides. That costs a row of two numbers for each start of a relay, for good.

**Test.** The case, in tools/cases/operator/.
