# Checks that changed with a quota for each writer, a counted wait and a view that the wake binds

| Check | Demanded | Demands now |
| --- | --- | --- |
| `known_issue_both_forks_of_a_snapshot_fit_though_they_pass_its_allotment` | That a film stays pending. | As `films_fit_beside_those_that_their_device_had_forgotten`: all are acknowledged, after up to three losses. |
| `a_save_past_its_allotment_is_acknowledged_once_a_compaction_has_freed_a_deleted_value`, and `a_forks_save_past_its_allotment_is_an_orphan_once_its_device_is_added_again` | Their outcomes after one loss. | The same after four, which it now takes to pass the allotment. The first deletes two films, and also checks that the save was pending. |
| `what_a_twin_has_given_counts_against_what_phones_may_give` | A twin takes no fork once another's fill has crossed. | The same once the fills of three forks have crossed. |
| The room model | Its thief fills one stream of each seat. | He fills one more than count as writers. Every verdict is as before. |
| `known_issue_a_guardian_counts_the_row_of_a_recoverys_wait` | A count that is 106 bytes short. | As `the_row_that_0_9_0_did_not_count_goes_with_the_first_commit`: an exact count after one change. |
| `words_outlast_a_mailbox_that_starts_again_for_a_phone_that_lacks_what_it_let_go` | In its set-up, that a wiped device shows no photo, since the mailbox has let that go. | That it answers `busy`, since its vault now remembers the photo. The check of the words is unchanged. |

No second reading yet.
