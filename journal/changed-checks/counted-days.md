# The cases on patrols wait for counted days

`run_days N` in tools/cases/buckets/warrants.bash stepped the clock N times, and each time waited 60 s for any new file of waits.
The first step counted nothing, and nor did one that ended a request. So the cases had N − 1 days at most, and [failed on a slow disk](../bugs/copy-deletes-originals-objects-failed-once.md).

It now steps the clock until the longest wait in the bucket has grown by N days. It gives up after 60 s without growth.

| Check | Before | Now |
| --- | --- | --- |
| An object is kept | After 8 counted days at most | After 9 |
| It is still there before its week has ended | After 4 at most | After 5 |
| It goes | Within 8 | Within 8, and it then waits for the delete |
| A restart does not begin the week anew | 4 + 4 | 5 + 3. A count that starts again reaches 3, so the object stays and the case fails. |

A trial now waits until its relay has condemned, spared or deleted an object, where it slept for 10 s.

`relay_up` waits until its relay listens, and ends the case if it does not start. An open bug's case fails CI unless it exits with 0 or 1 and no Python traceback.
`repeated-import-bans-again` again syncs before any guardian wakes.
`repeated-import-revives-mailbox` also demands that the tablet catches up in the end, and `late-relay-hands-thief-the-password` that the stolen device hears of its removal. Both used to pass if nothing synced at all.
Two cases on pushes wait for the push, for as long as they used to sleep. `twins-keep-photo-in-one-site` waits until its cell is whole.

**A second reading,** by the diff and by a model that did not write the change: as strict or stricter. No object may go earlier or stay longer, in counted days.
`copied-cell-deletes-originals-objects` now also goes on if the copy has condemned an object, and then still demands that the original's is kept.
