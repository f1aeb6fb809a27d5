# Testing warrants, bars and leaving devices

[Warrants](warrants.md), [bars](bars.md) and [leaving devices](leaving.md) were read afresh for a way to lose confirmed data, seat a thief or leak a save. Each find was then scripted.
Those with a case failed on the real programs, and passed with the trigger left out.

## Fixed

| What went wrong | Cause | Fix | Shown by |
| --- | --- | --- | --- |
| A cell confirmed a photo, and lost it with one site. | With `folder = "bucket"` in the service's settings, each twin marked a folder of its own. Twins pass on only a body's place. | A twin uses a bucket only once another has left a word there. | `twins-keep-photo-in-one-site` |
| A trial of the upgrade on a snapshot deleted what the original on 0.9.0 had written since. A trial of 0.9.0 did that to an upgraded original, at once. | The stamps had gone. 0.9.0 knows no warrants, and deletes if it finds no foreign stamp. Between two copies on 0.9.0 the case passes. | A separate relay heeds 0.9.0's stamps, and leaves one that no folder has. | `snapshot-of-other-release-deletes-objects` |
| A stolen device that only syncs read the new password after its removal was done. | Once no removal was open, pending saves again went ahead of the comparison. A relay that had missed the proposal and the commit pushed them on, under a key that the thief has. | No save goes unasked if a removed device has its key. | `late-relay-hands-thief-the-password` |
| A device that had made its four proposals sent no save while a removal was queued. | It waited to propose that first, which it could not. | It holds saves back only while it has a proposal left. The stolen device reads them meanwhile, as it does behind another removal. | `a_removal_that_cannot_be_proposed_in_this_epoch_holds_no_save_back` |
| A deleted identity's objects stayed if a lost disk had written them. In a cell, that is any replaced disk. | The erasure heeded tags, although every store follows that commit. | It takes all. | `a_deletion_takes_the_objects_that_a_lost_disk_has_written` |

Other ways to keep twins to one bucket were argued. If only the first relay marks it, as on PostgreSQL, the relays must start in order, and the error tells the operator to mark the second folder by hand.
If a twin reads each object before it takes the place, every round waits for the bucket.

For 0.9.0's copies, a new tag would have protected only the upgraded original. To restart all waits at each new stamp would have protected only an original that writes weekly.

## What stays open

- **Four barred additions.** Guardians never approve a 0.9.0 device's addition of a barred phone, so nothing ends that epoch. If its owner cancels and tries again four times, the device can propose no removal, even once it is upgraded.
  To approve the fourth would seat a stolen phone whose addition had been queued. [A fifth place](a-last-place-for-a-removal.md) has since cured it.
- **A relay that stays busy** keeps a wiped device catching up, if only that relay has its last save. To give up would drop a confirmed save whenever a relay is crowded.
- A service on PostgreSQL kept its stamps' history in the cells, and no longer reads it. Copies of it on different releases must not share a bucket.
- After a cell has lost a disk, the objects of that disk which a ban or a compaction frees stay until `--mark-bucket`. The marker has one owner, so that works for one cell at a time.
- `fleet hostile --kind buckets --cells` fails seeds 9103 and 9110 of 12, with and without these fixes: a warrant is never carried out. Both wipe all three disks. That presumably leaves the cell never whole again, and only a whole one counts days.

## What held

| Attack | Why it fails | How that is known |
| --- | --- | --- |
| A failed write deletes its object with no warrant. | Only the writer names an object, and only after its write has succeeded. | Read |
| A server lists only the first page of warrants. | The copy counts and deletes by the same page that the original withdraws by. Later warrants only wait. | Read |
| Two stores count one wait twice. | Each adds only the time since it read the other's count. | Read |
| A full bucket takes no warrant. | Nothing is lost: values stay in the store. Only a deletion frees room, as the manual says. | Read |
| An addition wins because its remover has no proposal left. | The removal stays open, and takes that seat in the next epoch. | A test |
| The letter's undo races an open bar. | The second removal becomes a bar, which refuses only additions that were asked for before. | Read |
| A thief bars the owner's phone, or makes her a leaving device. | No bar touches a recovery or a seated phone, and a removal would do as much. She gets facts again by removing him. | Read |
| A leaving device reads through a bucket or a crowded link. | Both go by pages, and each page asks again. | Read |
| A thief uses the keyless newcomer's refusal, or a new seat's repeats. | The refusal is signed by that phone and only withdraws a change. A removed seat's saves are not repeated, and repeats stop at the holders' bound. | Read |

## Do the tests bite?

Each of 26 parts of the earlier fixes was undone by itself, and the tests nearest to it were run. For 20 a test failed. The other six now have one that does.

| Undone | Why nothing failed |
| --- | --- |
| The hash of the waits | The test spoiled the hash's length and not the count, so the record did not even decode. |
| An outage counts for nothing | One outage counts for a day at most in any case, which the test allowed. It now has ten. |
| A store carries out only its own objects' warrants | No test had two tags. |
| A gateway's page is no object | Only listings met such a page. |
| A put's time doubles | It had no test. |
| An adder that has heard the letter goes ahead | Only a remover of 0.9.0 sends a letter with no bar. |
