# Checks that changed with the one rule for values

| Check | Demanded | Demands now |
| --- | --- | --- |
| `the_renaming_phones_save_under_the_old_name_leaves_the_photo_to_the_rename` | The note waits behind the rename, so the settled view has only the photo. | The note is acknowledged, and the photo shows after it. The rest is the same. |
| `the_history_has_another_devices_later_values_before_an_orphan_behind_a_damaged_save` | After two later edits, the history is 4, 3, 2, 1, where 2 is a parked orphan. | It is 4, 2, 3, 1. A read shows the orphan, and the history has all that shows before any replaced value. |
| The model `agreement/spared.rs` | With one photo and one rename, the photo neither loses its name nor returns. | `agreement/ending.rs` demands both for any values and renames, with riders, forks, damage and compactions. |
| The planted bug `orphan-comes-back` | | The same line, which has moved to `values/ending.rs`. |
| The hostile simulator's ledger | A put may be gone only if a save that stands held its first fact. | Or if that save's phone had shown its value as settled. A new seat repeats a put as another fact, so seed 88100032 of `edits` was failed wrongly. |
| The hostile simulator's successor | A value that the former identity hides shows only if its key has an orphan. | The same for every key of the earlier kinds. A hot name of `renames` may instead have the orphan under a new name: a rename that is not firm has moved the value, and a firm write has followed its delete. |

**A second reading,** by the diff and by a model that did not write the change: the two tests and the planted bug are as strict about the new rule. The other three rows allow more than they say.

- The new model lets two faults pass, `ShowsBehindPending` and `HiddenBehindPending`, both behind another device's pending write. The former model, whose devices all had the photo, could not meet the first. CI tries all histories of four saves, where it had five.
- The ledger takes a phone's last view, even one from before it was put back unawares. A save of that phone then excuses a put that it no longer held.
- An orphan under any new name excuses both hot names, and not only the one that was renamed. Only `renames` has those keys, and what shows must still be firm.

These two came later, and have had no second reading.

| Check | Demanded | Demands now |
| --- | --- | --- |
| `a_save_that_cannot_spare_all_renamed_values_goes_behind_its_own_batches_or_is_refused` | Any device's 66th save is refused, and a later note brings the settled batches over a metered link. | The renaming phone's goes behind its batches, and another's is refused. All 65 values keep a name. Both former demands were reported as bugs. |
| The hostile simulator's `ending` | A rename protects its values from each later write that held it. | It does so in the views that lack it, as in the model. Where it is in the view, it has given them a name or left them to an earlier one. |
