# Relieved leavers never clear wait

**Promise.** P156 (with `--final` the deletion ends with no device and no second question), P161. R17 promises the bar only "until each leaver has heard of the change".

**Trigger.** `delete-account --final`, then a guardian change on day 2. All phones are sound, nobody declines, and everyone wakes. The new set merely takes over before the leavers' next wake.
The default goes from 6 of 9 to 3 of 5. `WAY=seven` goes from 5 of 7 to 3 of 5, and `WAY=swap` replaces three of five.

**Expected.** Deleted after 30 days, as in 0.8.0. **Came.** Still active on day 41, with a second question. An owner who has removed the app is never deleted. Compactions' waits use the same bars.

**Cause.** Once all have taken over, `leavers_free` (journal/statements.rs:328) takes the leavers' access (sync/access.rs:109). A leaver then hears of the commit and retires in one step, so the statement of `clear_waits_as_leaver` (guardian/waits.rs:96) reaches nobody. `Bar::Unheard`, and `Bar::Changed` on every stayer, never lifts.

**Repeats.** Each run of all three ways. The control wakes the leavers just after the commit.

Found by the tester of people and their phones (a model).

**Fix.** Replicas take that one statement from a leaver's own phone, even once it may read only the commits. The leaver sends it ahead of each wake's first question, and lets go only after a later answer. The rule is unchanged, and [its model](../approvals-and-waits-checked.md) lets that word come at any time.

**Given up.** Leaving the leavers their access while such a wait is open. An owner with one device nearly always has one.

**Test.** `leavers_that_wake_only_after_the_take_over_still_clear_the_wait`.

**Cost.** Such a leaver keeps its copy for one more wake. A relay of 0.8.0 drops the word, and the new guardians then ask.
