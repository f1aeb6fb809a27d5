# A successor's history calls the older value the latest

**Found by** the tester of refills (a model). 0.8.0 has it too. Its case is `tools/cases/succession/history-calls-the-older-value-latest.sh`.

**Promise.** P72, and cli.md: `--history` shows replaced values "and a successor's values in doubt, latest first ... That is how to undo what a thief wrote."

**Trigger.** The successor has a copy of pin=old. In the former journal pin=new is then acknowledged, and a thief's pending delete hides it. `succeed`, `abandon --former`.

**Expected.** `get pin --history` gives "new". **Came.** "old". `export --history` writes "old" to `pin`, and sets "new" aside as `earlier_value`. (`orphans --keep` does give "new".)

**Cause.** node/owner/values/history.rs:40 always chains the set-aside values last, also behind a copy that they replaced.

**Repeats.** 2 of 2, deterministic. The control has "new" before the first `succeed`.

**The same mistake elsewhere.** A sleeper's late copy of a replaced value can have more ancestors than the copy that replaces it. It came first, though `get` did not show it.

**Tried, and undone.** Both kinds were placed by their originals' dates. That gave wrong answers with [a wrong clock](set-aside-value-outranks-its-descendant.md) and with [saves of one second](same-second-scrambles-history.md), which 0.8.0 does not give.
Merging by ancestors would not do: a value is set aside in a side stream, which descends from no copy. Once the former journal is gone, nothing but the clocks tells which of two devices' values came first.

**What is fixed.** The history begins with no ended copy while another value shows.

**Tests.** `known_issue_a_value_that_is_set_aside_comes_before_the_copy_that_it_had_replaced` and `a_sleepers_late_copy_of_a_replaced_value_is_not_the_latest_in_the_history`.

**Cost.** Each page of such a key's history reads all of it.

**Since 0.10.0.** The acknowledged value is copied, and a copy [carries its original's rank](../firm-writes.md#the-history). The case passes.
