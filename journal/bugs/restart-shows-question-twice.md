# After a restart, both separate relays show a question

Open. **Found by** the tester of the operator's latest fixes (a model). The case of this name shows it.

**How it shows.** The relays have restarted since the asking phone last met them. Its question is then pushed twice at once.

**Cause.** A phone now tells the second mailbox when the first has been wiped, and takes any new generation for that (`node/net/stamps.rs`). A mailbox also begins one with each run of its relay.

**Why that stays.** Without it, a question comes 8 hours late after a wipe that other phones have refilled.

**Cure to try.** Have the mailbox say whether it has accounted for the phone's last stamp.
