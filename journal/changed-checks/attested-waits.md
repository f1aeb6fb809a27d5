# Checks that let a wait run unattested

[The new rule](../attested-waits.md) has ordered that away.

| Check | Now |
| --- | --- |
| `a_mailbox_that_always_forgets_blocks_no_recovery` | It needs the second yes, and then the whole wait. |
| `known_issue_a_wait_outlasts_three_wipes…` | It passes, with six wipes. |
| `known_issue_a_wait_stands_still_while_the_only_relay_is_cut_off_unnoticed` | The same test, named as a limit of trust |
| The model `stance_holders/model.rs` | It no longer excuses a count after two lost waits, and has cut-off mailboxes and guardians. Its wait is one step, and its histories have six, since each has more choices. |
| `a_recoverys_wait_begins_at_a_guardians_own_relay_only_after_a_week`, and the test after it | Such a relay never attests. The recovery needs a second yes, and then the whole wait. |
| The fleet's guardians | One that has said yes to a recovery says yes again when it is asked again. |

**A second reading** found one check weaker. `nor_does_it_run_there…` took any answer but a final yes. It now demands that the person is asked again, and that the second wait is not over after 50 of its 60 minutes.
The model's histories are a step shorter, but each changed rule still fails in them. The other checks are as strict as before.
