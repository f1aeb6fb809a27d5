# A cancel was dropped after two recoveries, or two new keys and a guardian change

Found by the second reader of 0.8.0's checks (a model).

**How it showed.** A device cancelled a compaction just as a recovery won, and a second recovery followed. The new phone never saw the cancel, and asked the guardians to release the data.
In the model, an objection also vanished once its device had replaced its key twice unheard and the guardians had changed.

**Cause.** Replicas kept a former device's objections by the age of its seat, whatever they were about.

**Fix.** They also keep one for as long as it opposes a wait, if its device is current or left after the oldest wait began. That follows from the chain and the statement, so replicas agree.
Only the first 64 seats of each generation count, which bounds them.

**Given up.** Keeping all objections since the oldest wait, spent ones too. Replicas of 0.8.0 would then differ from today's in ordinary histories.

**Tests.** `a_cancel_is_carried_out_after_two_recoveries_in_a_row`, the model `models/objections.rs` without its two exemptions, and `tools/cases/space/two-recoveries-drop-cancel.sh`.

**Cost.** None for a save. A replica of 0.8.0 refuses such an old objection, so it differs from today's until the cancel is carried out.
