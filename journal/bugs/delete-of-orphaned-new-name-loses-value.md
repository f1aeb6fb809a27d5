# A move settled after its new name had been deleted

**Found by** a developer (a model), while fixing [the same for a discard](old-edit-settles-refill-of-discarded-rename.md).

**How it showed.** A removed tablet's pending batch had renamed an acknowledged value. The owner saw it under both names, and deleted the orphaned one. A laptop of 0.9.0 that had missed the removal edited that batch's index, which settled the batch. The value then had neither name.

**Cause.** Any save dismisses the orphans of its key for good, and the other half of the move can still settle.

**Fix.** While a device may run 0.9.0, an app's save is refused if it ends the orphaned new name of a value that still shows under a key which the save leaves alone. The error names both keys and the device.
The refusal ends once the owner keeps or discards either orphan, saves the old name (also in the same batch), or upgrades or removes that device. The last two need no room, so a thief's orphans block no key for good.

| Other cures | Why not |
| --- | --- |
| Save the value again under its old name, as a discard does | The app has not named that key. If another device replaces or deletes it meanwhile, the value comes back, and that takes no earlier release. It also holds a note up behind a film, and fails in a full journal. |
| Refuse whatever the devices run | Apps whose devices have all upgraded would meet a new error, for a loss that takes an edit by 0.9.0. |
| Answer `Conflict` | The manual says to read again and retry, which would never end. |
| Let the save spare the orphan | A deleted key would still show it. |
| Save the value again once the move has settled | A settled view would lose it and get it back, once from each device. |

**Tests.** The case of this name, `no_save_ends_an_orphaned_new_name_while_an_earlier_release_may_settle_the_move`, and the test after it for the ways out.

**Cost.** Such a save fails where it used to succeed, also in a full journal, and also if the two keys' contents are equal by chance. While a device may run 0.9.0, a save of a key with orphans reads their batches.

**Left.** If the laptop upgrades after its edit, and its word of that arrives before the edit does, nothing is refused, and a discard saves nothing again: `known_issue_a_value_keeps_its_old_name_if_its_orphaned_new_name_is_deleted`. That word does not say what the laptop had saved by then.
A save on a device of an earlier release is not refused either.
