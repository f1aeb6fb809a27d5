# A half-full successor answers with the replaced value

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/half-full-successor-answers-replaced-value.sh`.

**Regression of d84e8d70.** 0.8.0 and 283a4fe1 pass.

**Promise.** R20 ("Another phone's pending put is copied like any value"). The journal's cost names only deleted values that go on showing.

**Trigger.** Plain use, no thief. One film makes the successor 54% full. It has a copy of pin=old. The tablet, which has not joined, puts pin=new, and the phone syncs. `succeed`, `abandon --former`: all exit with 0.

**Expected.** `get pin` gives "new", as in the former identity. **Came.** Both show, and "old" is first: `get` answers "old", and `export` writes "old" to `pin`. That lasts until the tablet joins, so for good if it is lost.

**Cause.** node/owner/copying.rs:298, `could_keep_all_with` refuses even 3 bytes once any data fills half the quota. The copy that stays then ranks before the copy of the put that replaced it.

**Repeats.** 7 of 7. The control has no film.

**Cure to try.** Ask whether the values in doubt, with this one, fit once more (used + doubted + 2 x bytes <= quota). And where an old copy stays, order the new copy first.

**Also.** With a `succeed` after each of ten such edits, the key shows nine replaced values, and the newest is only an orphan. Once the former guardians acknowledge the put, or the tablet joins, it heals.
