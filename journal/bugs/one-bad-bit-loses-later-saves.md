# One bad bit cost every later save, and a scrub did not see it

**Cases:** bad-log-record-kills-later-saves, header-copy-stays-old-after-kill, scrub-under-serve-misses-damage,
scrub-fails-on-damage. **Found by** the testers
of the review's suspicions, of rival commits and of a phone's disk (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A flip in an old record of the log lost all later ones. | Each record's checksum and patches rest on the one before. | Each record also goes to `store-log-copy`, once it is synced in `store-log`. An opening takes it from whichever has it, and mends the other. |
| After a kill between the header's two writes, one flip took the store back a checkpoint. | The opening wrote only the copy that it had read. | It writes both whenever they differ. |
| On a running phone, `scrub` found nothing in ruined files. | It read the log's rows and cached pages from memory. | Each pass starts with `Store::recheck`, which empties the cache, reads the log and the header again, and mends those from memory. |
| `scrub` exited with 1, and the next found nothing. | Its calls for statuses met the damage first. | Damage that they meet is reported like any other. |

**Tests.** `a_scrub_mends_the_log_of_an_open_phone`, `a_scrub_reports_damage_whichever_of_its_calls_meets_it`,
`damage::a_flip_in_one_file_of_the_log_is_harmless`, and the two others in `tests/disk/tampering.rs`. The tests in `damage.rs`
used to accept an older state after damage to the log. They now require the newest, unless the same record is hit in both files.

**Cost.** The log is written twice and synced once, and takes up to 1 MiB more. An opening reads both files whole. The format is the
same, and the first opening of 0.6.0's folder writes the second file. A commit does not wait for room in that file: the first
version did, and a full disk then failed `status` after the upgrade (full-disk-upgrade-fails-status, found by the tester of disks and repairs, a model).
`faults::a_commit_needs_no_room_for_the_logs_copy_which_catches_up_later` shows that.

**Given up.** Stepping over the bad record. The log is not erased at a checkpoint, so stale records that fit each other lie after its
end, and would pass for later ones. And a later record may be a patch of a row in the lost one.
