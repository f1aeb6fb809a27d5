# Bucket move gives up confirmed save

**Promise.** Never lose data that was confirmed as saved, or that can't be replaced. docs/bucket.md, "Move to another". The save is confirmed by both relays and still pending, so this is not P1.

**Trigger.** The documented move: copy with the markers, change the setting, copy once more. Ann uploads a photo after the first copy, loses her data folder, and wakes in the 15 s before the second.

**Expected** the photo is back after the second copy. **Came** `not_found` and `lost_facts: 11`, with `sync` succeeding, though both objects are whole in both buckets. No object was ever lost.

**Cause.** relay/objects/unheld.rs, `give_up`: one more read that finds no object deletes the rows for good, within seconds. Both mailboxes do so. By reading, the objects are then unnamed, and get deleted.
An object that is away for 15 s from a lone relay's bucket does the same. An unmounted bucket does not, since its marker is missing.

**Repeats.** 2 of 2 on an earlier build of 0.9.0, and 2 of 2 with the lone relay. The build before it passes, so it is new with an earlier fix for 0.9.0. CONTROL=1 passes.

**Cure to try.** Stop naming the facts, but keep their rows aside, and take them back if the object reads again.

Found by the tester of the fixes of relays (a model).

**Fix.** The giving up is undone, and the rows are now [set aside](lost-object-nobody-holds.md).

**Test.** The case, in tools/cases/buckets/.
