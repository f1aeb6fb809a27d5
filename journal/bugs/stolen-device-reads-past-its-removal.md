# A stolen device read saves from after its removal

- **Found by:** a reading of [the rule for leaving devices](../leaving.md) (a model).
- **Showed:** the owner removed her tablet and changed a password. The tablet got it in six ways:
  its own rotation or new key won the epoch; it asked for the remover's removal; its removal waited behind another device's;
  the remover had used up its proposals; or the remover's data folder was put back, so that it gave the save while it was behind.
- **Cause:** only the open epoch's proposal kept facts back, and a device that was behind kept nothing back.
- **Fix:** [a removal lasts until it has ended](../a-removal-lasts.md). The remover gives no fact until its letter names each removal that it has queued, and it writes that letter while it is behind too.
- **Tests:** `tests/node/removals/leaving.rs` has one for each way, and two for the way back. The model is `tests/agreement/leaving.rs`.
- **Cost:** a device whose remover is lost gets no facts until it has removed that one.
