# A primary's old disk still wins, if the other voter has been away (gap in an earlier fix for 0.9.0)

**Promise.** promotion.md's invariant; P94, P10. Its "What it cannot see" names only a standby's old disk, and disks from before the last failover. This is neither.

**Trigger.** Site B is down. A's disk is snapshotted, and A and C confirm a note. A and C stop. A returns with the snapshot, together with B. C returns afterwards. No operator's step.

**Came.** B has less than A, so A has not "gone back". A is promoted and C is rewound. The tablet's sync exits 0 and shows `old`, though `new` was acknowledged (guardians still hold it).

**Cause.** packaging/may_promote.py `has_gone_back` has only the candidate's log as evidence.

**Repeats.** 2 of 2; the control passes.

**Cure to try.** Compare `last_as_primary` with the leader's last position in etcd (`/status`, `optime`), which helps if etcd's disk is not old too. If the whole site is put back, A and B cannot tell, so the page and known-issues.md should say so.

Found by the tester of failovers (a model).

**Fix.** A candidate that lacks log which etcd has seen in two copies waits for the third. [Why not `optime`, and what is left](../who-becomes-primary.md#the-floor).

**Tests.** `a_primarys_old_disk_and_a_copy_that_was_away_wait_for_the_third` and `a_standbys_old_disk_and_a_copy_that_was_away_wait_for_the_third`.

**Cost.** About a dozen requests to the site's own etcd in each promotion, and one more argument in `pre_promote`.

**Left.** Uploads since etcd's last report can still be lost, and [two histories look the same](../who-becomes-primary.md#the-floor). The test is `known_issue_a_standby_with_an_old_disk_does_not_vote_while_the_primary_is_away`.
