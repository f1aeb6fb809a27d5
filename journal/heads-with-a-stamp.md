# A phone remembers what each mailbox has had

**Decision:** with a stamp, a phone keeps the number of commits and the pending heads that the mailbox has shown or confirmed. If an answer lacks one, the phone says `Had`, and the mailbox counts as lost.

## The problem

A stamp counts. A store that is resumed with its memory and clocks counts up again under the same generation, so other uploads hid the loss. Two known issues showed that. A cell's stamps count nothing at all.
Phones already say `Outdated` for acknowledged facts. But a device that has not heard the receipts knows only pending ones, though the mailbox may have lost acknowledged saves with them.

## Argument

A head names its content, so no other upload can stand in for it. A mailbox shows and confirms only what is synced, so an honest one lacks it only after a loss. The mailbox checks the lack itself.
The rule opens gaps and closes none, so it allows no step. A stolen device could already open one with a false stamp.

`relay/refill/lineage/model.rs` has a store that is resumed in the same run. Stamps alone miss that, and heads do not.

## Options

| Option | Verdict |
| --- | --- |
| Say `Outdated`, as first designed | Relays take a guardian's `Outdated` as word that those heads are settled, which pending ones are not. It also has no stamp, so each sleeper would reopen a gap that a refill has made up for. |
| Send the heads with every first question | About 50 bytes for each pending log in each wake, and a look-up at the relay. Not built. |
| **Chosen:** send them when an answer lacks one | It costs nothing until then. But a device sent its unreceipted saves ahead of each first question, which hid the loss. It now leaves out those that the mailbox has had, which also saves their bytes. |
| Write the heads at once | One more sync of the phone's disk for each save. They wait for the next write, or until the app closes the phone. |

## What it does not do

- A guardian that is killed before its next write has forgotten what it was last shown. A device [later came to write](bugs/killed-device-forgets-its-upload.md) as its wake ends.
- A loss of statements alone is left to the stamps. So is any loss in a mailbox that has once let go of facts for want of room.
- If another member gives the facts back first without knowing, nobody notices.
- Relays of 0.9.0 skip the message.

**A guardian forgets even when it is closed cleanly.** Closing writes the heads only for the phone's own journal. Two expected failures show it.
