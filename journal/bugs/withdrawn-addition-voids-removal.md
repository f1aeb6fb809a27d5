# A removal is refused while another addition of the stolen phone still wins

- **Promise:** P33, P63, P10. A regression of 8393e3ef.
- **Trigger:** Ann adds a tablet on her laptop, which syncs, and on her phone too. It is stolen, and `devices remove` on her phone exits with 0. `WAY=again` needs one device: add, sync, cancel, add, remove. `WAY=cancel` is add, sync, remove, and cancel the addition.
- **Expected:** the tablet is no device in the end.
- **Got:** the removal ends as refused ("that phone is not one of the devices"). The published addition then wins. The thief stays a device, and reads later saves.
- **Cause:** `owner/operations/changes.rs:85` refuses the queued addition at once. The removal is then first, and `check` (`operations/mod.rs:150`) refuses it, though the poll holds a `SeatDevice` for that phone. Before, the addition held the removal back until the epoch ended.
- **Repeats:** 3 of 3 in each way. The control passes. 0.8.0 passes the first two ways, and fails `cancel` too.
- **Cure:** do not refuse such a removal before the epoch has ended. End it with a rotation, and remove the phone if it was seated.

Found by the tester of cancels and disks (a model).

**Fix.** A queued addition is refused only after a fetch, and only if no proposal seats that phone. Otherwise it goes on, and the removal follows it. The case is in tools/cases/seats/.

**Left.** The way `cancel` has [its own fix](cancelled-addition-voids-removal.md). An addition that another device has yet to publish can still follow the refused removal.
