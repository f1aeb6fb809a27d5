# A download keeps a slow mailbox amid a slow upload

**Found** before 0.8.0, which lists it as a known issue.

**How it shows.** While a phone uploads a large value over a slow uplink, its download stays with the same mailbox, even if the other would send faster.

**Cause.** Moving would start the upload again.

**Open.** It is a matter of speed, on which 0.9.0 did no work. No cure was tried for that release.

**Test.** `known_issue_a_download_leaves_a_slow_mailbox_amid_a_slow_upload`.
