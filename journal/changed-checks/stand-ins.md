# The checks that changed with stand-ins and torn views

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `a_new_seat_repeats_more_tied_keys_than_a_batch_holds_behind_their_index` | While the film waits, the captions and the album's earlier value must be settled. Before, nothing might be. | It demanded [the wait that was a bug](../bugs/reseated-notes-wait-for-a-photo.md). It now also checks which value the album has, so no part of the film's batch can show. |
| `a_sleeper_has_a_name_for_a_photo_whose_rename_comes_without_bodies_after_the_note` | It puts the phones online without running the wake. | Its loop never ran before. |
| `known_issue_renames_are_copied_whole_though_…` | It must pass, and also checks each key at the end. | It was an expected failure. |
| The model in `tests/agreement/ending/` | Its writers repeat hints, spare only earlier versions in a rename, and give settled writes riders too. | It follows the code. Its checks of each view are unchanged. |

**Second reader** (a model): the three tests are as strict or stricter. In the model only the writers have changed. Its checks and its earlier scopes are the same, and a new test refutes the rule without its new part.
