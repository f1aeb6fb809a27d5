# A write replaced a value that its device could not show

Cases: keyless-delete-drops-unseen-put, safe-edit-drops-own-save, failed-get-empties-value, second-loss-passes-wait. Found by the tester of lost
saves, moves and the command line (a model), on ba00654. They came with 02b4778, c5b7a94 and 6b9d3ad.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a short wake, a delete or a put replaced an edit that the device could not read. | Only conditional saves waited for the keys of their ancestors. | Every put and delete does (`check_shows_replaced`). |
| `export` called old values current. | It looked only for large values that wait. | `status` has `keys_wait`. `export`, `list` and a missing key heed it. |
| `put --new` and `--replaces` replaced a save that was given up for lost and turned up. | Every write dismissed the phone's lost logs. | A conditional write does not, nor does keeping or discarding an orphan. |
| A pipeline emptied a value for which its `get` was busy. | The empty pipe was refused only if a value showed. | It is always refused after a failed `get`. |
| `wait` passed a second loss of the same size. | It remembered only the count. | It also remembers `lost_tips`. |

## The change to R5

A `busy` save only removes behaviours. How a list of dismissals is read is unchanged, and some writes now list less. The arguments in
[which-writes-are-live.md](which-writes-are-live.md) hold for any list, and a shorter one can only keep a value. `tests/node/live/losses.rs` checks it for lost saves.

**Tests.** `a_wake_that_ends_before_the_keys_have_come_takes_no_value_away`, `a_conditional_save_replaces_no_lost_save_that_turns_up`, and the last two
in the program's `old_disks.rs`.

**Cost.** After such a wake a device cannot save until it has synced again.
A lost save that turns up is a concurrent value beside a conditional one. No stored format changes.

**A thief could use that.** A fact under a key that does not exist held up the other devices' saves until its author was removed. A device now waits only for the keys of epochs that it knows
of. Its writes do not descend from a fact under any later key, so they stay concurrent with it if that key comes. The test is
`a_thiefs_fact_under_a_key_that_does_not_exist_keeps_no_device_from_saving`. Until the removal, reads still say that keys wait.

A device that was added did not become ready either, since it waited for every settled fact to open. It now goes by the same rule. No honest fact from before its seat is under a later
epoch's key, so it still shows all of those. The test is `a_fact_under_a_key_that_never_comes_holds_up_no_new_device`.

**Given up.** Naming only opened facts as parents: the device's own log may already descend from the others, through a base or a note.
Answering `busy` to conditional saves after a loss: a loss can last for good.

**Left.** A plain put or delete still replaces the phone's own earlier saves that it cannot show, or those would undo it when they turn up.

## A read lagged behind a save

Found by `fleet hostile --kind edits`, seed 8100150. A pending edit and the shares of its key came in the same turn as the app's read and save. The read made keys only for
settled facts, and so left the edit out. The save then made the key, found nothing to wait for, and replaced the edit. A conditional save would have been `busy`.

A read now makes keys whenever any held fact is unopened, as a save does. The test is `a_read_shows_a_pending_edit_whose_key_has_just_come_since_a_save_would_replace_it`.
