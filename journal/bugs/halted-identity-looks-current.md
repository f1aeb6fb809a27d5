# A look-up gives a halted identity's keys as current
- **Promise:** docs/signing-in.md: two chains that verify and differ are `refused`, "so trust neither". The trigger is the known issue disk-snapshot-signs-again, so this is at the edge of the promises.
- **Trigger:** two recoveries win on one state. The mailboxes and all five guardians have the proof, and have halted. A server with no state, or with that of the mailboxes' side, looks up.
- **Expected:** `refused`. **Came:** exit 0, `current: true` and the second winner's key. No removal can commit after a halt, so that key stays. Only a server with the other side's state is refused.
- **Cause:** crates/kinfold-core/src/sign_in/inquiry.rs:123-147 sees one chain from each mailbox, and nothing of its halt (`root.halted`, journal/liars.rs:41).
- **Also:** the first winner is `denied` by both mailboxes and never learns of the halt. It stays `active`.
- **Repeats:** 4 of 4, on 67179ce.
- **Cure to try:** have a halted mailbox send its proof with the commits, and refuse on it.
- Found by a model that tested the real programs.
