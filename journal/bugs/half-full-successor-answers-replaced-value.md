# A half-full successor answers with the replaced value

**Found by** the tester of refills (a model).

**A regression** of [an earlier fix](taking-back-copies-fills-successor.md). 0.8.0 passes.

**Promise.** R20 ("Another phone's pending put is copied like any value"). The journal's cost names only deleted values that go on showing.

**Trigger.** Plain use, no thief. One film makes the successor 54% full. It has a copy of pin=old. The tablet, which has not joined, puts pin=new, and the phone syncs. `succeed`, `abandon --former`: all exit with 0.

**Expected.** `get pin` gives "new", as in the former identity. **Came.** Both show, and "old" is first: `get` answers "old", and `export` writes "old" to `pin`. That lasts until the tablet joins, so for good if it is lost.

**Cause.** node/owner/copying.rs:298, `could_keep_all_with` refuses even 3 bytes once any data fills half the quota. The copy that stays then ranks before the copy of the put that replaced it.

**Repeats.** 7 of 7. The control has no film.

**Also.** With a `succeed` after each of ten such edits, the key shows nine replaced values, and the newest is only an orphan. Once the former guardians acknowledge the put, or the tablet joins, it heals.
A copy that the device had made before a `replace-key` stayed in the same way, at any size.

**Fix.** The device asks whether the values in doubt, with this one, could still be kept. If not, and a put has replaced the value, the pass leaves that key alone, copies the others, saves no mark and is refused.
A copy counts as the device's own under any of its keys.

Ordering the new copy first was weighed. It would need more ancestors than the old one, so its side stream would descend from the main log, and be useless for most other keys.

**Tests.** In `tests/node/successors_copies/orders.rs`: `a_nearly_full_successor_takes_back_the_copies_of_small_values`, `a_pass_with_no_room_to_take_back_a_replaced_copy_copies_the_rest_and_fails` and `a_device_takes_back_a_copy_that_it_made_with_its_earlier_key`.

**Cost.** `succeed`, and so `abandon --former`, is refused while a replaced value is too large to hold three times. Each pass and audit also lists the values in doubt.
