# A relay that is past its bound starves a sleeper

- Kind: stall. Found by `fleet hostile --kind consent --seeds 5100095`, whose relays have 64 KiB.
- Trigger: a device sleeps for 110 days, in which the relays forget facts that it lacks. Commits and statements alone keep them at their bound. The other members are online when it wakes.
- Cause: its question makes the mailbox start again. The rows of the closings' heads do not fit, so `serve_member` in `relay/sweep.rs` drops the mailbox and answers `Busy`.
  That also drops the note that the sleeper has asked. The others refill the mailbox within 100 ms, and it forgets the same facts before the sleeper asks again.
- 0.7.0 has the same code. Whether it stalls there too was not tried.
- Tried: a story with five guardians, up to six rotations and relays of 16 to 64 KiB does not show it. The seed has seven guardians and a removal.
- A cure to try: let a mailbox that is dropped keep the members who have just asked.
