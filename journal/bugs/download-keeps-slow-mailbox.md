# A download kept a slow mailbox amid a slow upload

**Found** before 0.8.0, which lists it as a known issue.

**How it showed.** While a phone uploaded a large value over a slow uplink, its download stayed with the same mailbox, even if the other would send faster.

**Cause.** The two shared one turn, and moving would have started the upload again.

**Fix.** The phone stops only the answer, and asks the other mailbox at once. The upload goes on, and has the turn again when that answer has ended.
A first try waited for the stopped answer's end. The film was still late, since the word to stop queued behind the upload for 2 s.

**Test.** `a_download_leaves_a_slow_mailbox_amid_a_slow_upload`.

**Cost.** Both mailboxes send the same for as long as that word is on its way.

**Open.** The expected failure had a second half with another cause. If the upload is on the link of the only fast mailbox, the download's confirmations queue behind it, and that link is slow too.
The cure to try is to keep less of an upload in flight while its link fetches. `known_issue_a_download_is_fast_though_the_only_fast_mailbox_takes_a_slow_upload` shows it.
