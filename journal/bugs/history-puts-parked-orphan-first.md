# The history puts an old parked orphan before the current value

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/history-puts-parked-orphan-first.sh`.

**Regression of d84e8d70.** 283a4fe1 passes. **Promise.** P72, "latest first".

**Trigger.** Damage parks the phone's pending will=second. Later the tablet puts will=third, which is acknowledged.

**Expected.** `get will --history` gives "third". **Came.** "second". `export --history` writes the orphan to `will`, and sets the current value aside as `earlier_value`.

**Cause.** node/owner/values/history.rs:25 always begins with the parked orphans. `Scope::Latest` has them last.

**Repeats.** 2 of 2, deterministic. The control has no damage.

**Cure to try.** Put them after the key's current values. See also history-calls-the-older-value-latest.
