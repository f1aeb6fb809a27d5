# A guardian that was put back from a snapshot voted on the first mailbox's word

Known bug K10, narrowed. Found by reading.

**How it showed.** The guardian voted again while the vote that it had forgotten was on its way from the slower mailbox.

**Cause.** A phone signed as soon as one peer had answered.

**Fix.** A guardian votes, and closes the open epoch, only once each mailbox has answered or failed. One that shows the same digest as another counts as having answered. It waits 5 s at most, or a relay that never answers could stop every commit.

**Tests.** `a_guardian_put_back_from_a_snapshot_hears_both_mailboxes_before_it_votes` and `a_mailbox_that_never_answers_holds_up_no_commit`.

**Cost.** While one relay is silent, a wake votes 5 s later, and a shorter one not at all.

**What remains.** A snapshot looks like a sleep from inside. If no peer in reach has the forgotten vote, the guardian signs again, and two quorums of 3 may share only that guardian.
`known_issue_a_snapshot_that_is_cut_off_from_its_vote_signs_again` and the case disk-snapshot-signs-again show it.
