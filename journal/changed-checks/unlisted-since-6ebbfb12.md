# Other checks that changed between 6ebbfb12 and 33531462

**Second reader** (a model): none of these is looser. It read the diffs, and ran nothing.

| Check | Verdict |
| --- | --- |
| The expected failures of a third device's save, of parked saves beside a busy relay, and of a failed read on two full disks | Stricter. Each must now pass, and demands more. The second also parks a clip. The third keeps the disks full for longer, and demands three copies. |
| The model of tails | Stricter. The whole room is the same megabyte, the former checks have moved into `pass_tails`, and a guardian with no bypasses is a new rule. |
| The model of leaving | Stricter by one refuted rule. Its production rule is as before: it assumes that the echo arrives, which only the node's tests show. |
| `a_guardian_that_brings_a_question_says_whether_the_other_mailbox_is_down_or_silent` | The same three demands, and two more. The guardian now wakes once beforehand. |
| `a_relay_that_only_forwards_refuses_a_separate_relays_mailboxes` | Stricter: the mailboxes' files must be unchanged. |
| `assert_will_outlasts_a_discard`, `is_freed_after_three_newcomers` | The same steps, through shared functions. |
| The planted bug `discard-drops-a-value` | The same fault, where that code is now. It keeps the last of several values, where it kept the first. Reading cannot show that the simulator still catches it. |
| The puppets, the samples and the snapshot of messages | They add `Unbroken`, which a puppet ignores as it does `Stamp`. |
| The cases `lone-relay-of-emptied-cell-blocks-init`, `restart-shows-question-twice`, `older-guardian-gives-no-bypass` and `old-edit-settles-refill-of-discarded-rename` | Stricter. They have left the known issues with the same steps, and must now pass. |

What is left of the first case's issue, a new cell that sends no pushes, has a row among the known issues and no test.
