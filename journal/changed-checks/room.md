# Checks that changed with the allotments, and with the order of key shares

Each asserts what it did. Its set-up no longer led to the state that it is about.

| Check | Set-up now |
| --- | --- |
| `space/nearly_full.rs` and `space/spare.rs` | A second device's put now fits. So that device saves the album, and the holders lower their quota until that fills its allotment. The former known issue keeps the whole quota. |
| `with_a_base_above_rival_junk`, and `a_base_above_facts_that_only_a_lost_guardian_could_pass_on_stops_no_second_recovery` | The lost guardian's junk is twice as large, so that it passes an allotment. That guardian has a doubled quota while it takes it. |
| The two tests of a full relay in `turns.rs` | The save that must not fit has 12,000 bytes, and not 9,000. |
| The model `models/room.rs` | The thief fills the logs of all seats, and not of one. |
| Three tests in `behind/keys.rs` of a device that lacks keys | The shelved shares that come with commits are spoilt on the way, which leaves the device as a relay of 0.8.0 does. |

These are stricter:

- `service/crowd.rs` no longer repeats a save that answers `busy`.
- With a small quota, the simulator excused every pending save, and views that differed. It now does so only if a phone lies.
- `months` asked the device whether space comes back unasked. It now works that out from the chain's seats and proposers, and requires the device to agree.

The record cannot tell what it holds, so [a test](../bugs/full-guardian-counted-without-the-data.md) checks that.
