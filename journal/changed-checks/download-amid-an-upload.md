# Two expected failures have been split or renamed

`known_issue_a_download_leaves_a_slow_mailbox_amid_a_slow_upload` made each of two mailboxes slow in turn. Its first half now passes, under that name without the prefix, and also bounds what is uploaded.
Its second half is `known_issue_a_download_is_fast_though_the_only_fast_mailbox_takes_a_slow_upload`. The workload and the 8 s are as they were.

`known_issue_a_question_is_shown_at_once_though_the_first_mailbox_is_wiped_or_down` is now `…_though_no_phone_sees_the_first_mailbox_fail`. Its body is unchanged.

**Second reader** (a model): as strict, and in part stricter. Both halves keep their workload and the 8 s, and each is now judged alone. The tests that pass also demand that the wake ends well, and bound what is sent. The test of the question has only a new name.
