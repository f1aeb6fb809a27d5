# Checks that changed as the open losses were cured

| Check | Change, and why |
| --- | --- |
| `known_issue_a_save_from_a_disk_snapshot_is_not_taken_for_a_lost_one` | It is an ordinary test, which also loses saves of the same key, in up to 32 sittings. |
| `known_issue_an_orphan_that_a_pending_or_large_edit_of_an_earlier_release_hid_stays_replaced` | It is an ordinary test, for both lanes. |
| `cancel-after-finish-strands-the-old-phone` | It is an ordinary case in `tools/cases/moves/`, with the same steps and demand. |
| `a_new_phone_that_cancels_too_late_takes_the_parcel_again` | It took another phone's parcel in between, which R19 now refuses. It demands that refusal, and makes nine more requests before the first parcel must open. |
| `keep_orphans`, which the tests of repairs use | It chooses as the program does: the first of `orphans_of`, and no longer the latest by the clock. |
| `copies_of_one_save_show_once_and_what_replaces_the_original_replaces_them` | It writes the original as 0.7.0 did, like its copies. No copy of 0.7.0 can stand for a write with an imprint. It asserts the same. |
