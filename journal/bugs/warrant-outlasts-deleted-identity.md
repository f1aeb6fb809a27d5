# A warrant outlasted a deleted identity

A deletion removed the journal's objects, and then the warrants of just those objects. If the bucket reported a failure after the last object had gone, the next try
listed no object, and so left the warrant, whose name has the journal's id, for a week.

`photos_go_through_rclone_and_outlast_an_outage_and_a_loss` showed it in some runs on a busy machine, where rclone's deletions go only part of the way at each try.
A deletion now takes every warrant of the journal. `a_deletion_takes_a_warrant_whose_object_has_gone_already` tests that.
On a busy machine that story failed in 5 of 10 runs before, and in none of 8 after. One of the five had waited for photos to leave the store, which [the test's own rclone](rclone-starves-without-a-cache.md) can explain, as it does the deletions.
