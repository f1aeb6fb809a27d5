# The history puts an old parked orphan before the current value

**Found by** the tester of refills (a model).

**A regression** of the fix that put parked orphans in the history. **Promise.** P72, "latest first".

**Trigger.** Damage parks the phone's pending will=second. Later the tablet puts will=third, which is acknowledged.

**Expected.** `get will --history` gives "third". **Came.** "second". `export --history` writes the orphan to `will`, and sets the current value aside as `earlier_value`.

**Cause.** node/owner/values/history.rs:25 always begins with the parked orphans. `Scope::Latest` has them last.

**Repeats.** 2 of 2, deterministic. The control has no damage.

**Fix.** A parked orphan comes after the other devices' values that it is not known to follow. It comes before its own phone's, since a later one of those would have ended it.
Putting it after all current values, as `get` does, would call the value that it had replaced the latest.

**Test.** `the_history_has_another_devices_later_values_before_an_orphan_behind_a_damaged_save`.

**Cost.** Each page of such a key's history reads all of it. A first cure went by the devices' clocks, and [was wrong with a fast one](parked-orphan-behind-value-it-replaced.md).
