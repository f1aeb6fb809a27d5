# A successor's history calls the older value the latest

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/history-calls-the-older-value-latest.sh`.

**Promise.** P72, and cli.md as d84e8d70 left it: `--history` shows replaced values "and a successor's values in doubt, latest first ... That is how to undo what a thief wrote."

**Trigger.** The successor has a copy of pin=old. In the former journal pin=new is then acknowledged, and a thief's pending delete hides it. `succeed`, `abandon --former`.

**Expected.** `get pin --history` gives "new". **Came.** "old". `export --history` writes "old" to `pin`, and sets "new" aside as `earlier_value`. (`orphans --keep` does give "new".)

**Cause.** node/owner/values/history.rs:40 always chains the set-aside values last, also behind a copy that they replaced.

**Repeats.** 2 of 2, deterministic. The control has "new" before the first `succeed`.

**Cure to try.** Merge them by rank (the save that sets one aside descends from the older copy), or put them before all puts that a pass has ended.
