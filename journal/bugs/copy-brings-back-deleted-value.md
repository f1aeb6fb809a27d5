# A second device's copy brings back a value that the owner deleted in the successor
- **Promise:** R20 and copying.rs's header: a device "never brings back what the owner has since replaced or deleted". A wrong answer, and no loss. New with 9c25463.
- **Trigger:** a key has concurrent values X and Y, and the phone copies both. The tablet had replaced only Y, by Y2. The owner deletes the key on the phone. The tablet joins and copies before it has heard of that delete.
- **Expected:** Y2 alone, as in the control, where the tablet hears of the delete first. **Came:** Y2 and X on both devices, and in some runs X is the preferred one.
- **Cause:** crates/kinfold-core/src/node/owner/copying.rs:293-298. To drop the outdated Y it saves the kept X again as a new fact, which is concurrent with the delete. By reading, a replacement of the key fares the same.
- **Repeats:** 4 of 4, on 67179ce.
- **Cure to try:** a write that names the values which it leaves alone. Or list it in docs/protocol/succession.md.
- Found by a model that tested the real programs.
