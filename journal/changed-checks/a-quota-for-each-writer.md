# Checks that changed with a quota for each writer, a counted wait and a view that the wake binds

| Check | Demanded | Demands now |
| --- | --- | --- |
| `known_issue_both_forks_of_a_snapshot_fit_though_they_pass_its_allotment` | That a film stays pending. | As `films_fit_beside_those_that_their_device_had_forgotten`: all are acknowledged, after up to three losses. |
| `a_save_past_its_allotment_is_acknowledged_once_a_compaction_has_freed_a_deleted_value`, and `a_forks_save_past_its_allotment_is_an_orphan_once_its_device_is_added_again` | Their outcomes after one loss. | The same after four, which it now takes to pass the allotment. The first deletes two films, and also checks that the save was pending. |
| `what_a_twin_has_given_counts_against_what_phones_may_give` | A twin takes no fork once another's fill has crossed. | The same once the fills of three forks have crossed. |
| The room model | Its thief fills one stream of each seat. | He fills one more than count as writers. Every verdict is as before. |
| `known_issue_a_guardian_counts_the_row_of_a_recoverys_wait` | A count that is 106 bytes short. | As `the_row_that_0_9_0_did_not_count_goes_with_the_first_commit`: an exact count after one change. |
| `words_outlast_a_mailbox_that_starts_again_for_a_phone_that_lacks_what_it_let_go` | In its set-up, that a wiped device shows no photo, since the mailbox has let that go. | That it answers `busy`, since its vault now remembers the photo. The check of the words is unchanged. |

## Second reading

It read the diffs, and ran nothing.

| Check | Verdict |
| --- | --- |
| The films that fit | Stricter. It reads four of the films, not all. |
| The two tests past an allotment | As strict about the new rule. Ten films take 1,100,000 bytes of an allotment of 937,500, so it does take two deletes. Three losses fit and four do not, which pins the bound from both sides. |
| `what_a_twin_has_given_…` | Its assertion is as strict. For its helper, see below. |
| The room model | Stricter. |
| The row that 0.9.0 did not count | Looser with a sound reason: the count is 106 bytes short until the first commit. `resign` keeps the copy, so the test does not pass by dropping it. |
| `words_outlast_…` | As strict. Had the mailbox kept the photos, the read would succeed. |
| The disk that has filled since the last wake (not listed above) | The same body, now expected to pass. A disk that fills amid a wake can still fail that read, and has no row among the known issues. |
| The model of proposals (not listed) | Stricter. Its thief also rotates, and each proposal must be stored in any order. |
| `tests/node/shelves.rs` (not listed) | New. Its commit changes no older check. |
| `Twin::fill` (not listed) | **Looser, and to be narrowed.** It used to fail if nothing was stored. It now returns the head of the refused run, for all callers, though only `x.fill(&people, u8::MAX)` may store nothing. |

**Edit.** Let `fill` return `tip` as an `Option<Head>`, and unwrap it in every other call. The three forks are then known to have been stored.
