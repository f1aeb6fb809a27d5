# Checks that changed with the rules for noes and cancels

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `models/objections.rs` | Both exemptions for a guardian change are gone. | It is stricter. |
| `after_two_recoveries_in_a_row…` | It is `a_cancel_is_carried_out_after_two_recoveries_in_a_row`. | It demanded a question about the cancelled release. Now there must be none, and the value must still be there. |
| `a_change_that_was_cancelled_does_not_hold_up_a_release_for_good` | The second device releases a month sooner. | The cancelled change is gone. A third case keeps the old demand, for a change that is only unanswered. |
| `deal_and_keep`, and the forged deals in `story/wraps.rs` | The thief's proposal has an open operation. | The honest program on his phone would otherwise end it as a cancelled one. The demands are the same. |
| `a_cancel_after_a_final_deletion_warns…` | The cancel must exit with 5, and so must an objection. | Its other demands are the same. |
| `upgraded-cancel-not-told-late.sh` | Its set-up accepts exit code 5 from the cancel. | Its demand is the same. |
| `a_removal_takes_the_adding_of_its_device_along` | An addition that is only queued must be refused. | One that is proposed must still win and be undone, ahead of a compaction. |
