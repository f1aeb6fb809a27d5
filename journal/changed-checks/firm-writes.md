# Checks that changed with firm writes

A successor now [copies only firm writes](../firm-writes.md). These checks demanded a copy of another phone's pending write, or that a copy is taken back.

## Only the set-up changed

They needed the founder to copy the second device's saves, so those are now acknowledged first. Their assertions are the same.

- In `successors_copies.rs`: `with_concurrent_values`, `copied_twice`, `a_copy_that_stays_unsent_through_a_compaction_brings_back_no_deleted_value`.
- In `accounts.rs`: `a_copy_from_a_pass_that_was_cut_short_stays_deleted_after_a_compaction`, `twins_are_one_value_in_a_further_successor_though_no_device_holds_both`.
- In `marks.rs`: `a_removed_devices_unacknowledged_copy_is_made_again`. In `placing.rs`: `with_values`, `any_number_of_passes_put_a_copy_beside_a_newer_save`.
- The case `full-pass-brings-back-deleted-copies`.

The tests of keeping, reading and discarding what is set aside, in `accounts.rs`, now get their orphans from pending puts and not from pending deletes.

## Replaced

| Before | Now |
| --- | --- |
| `concurrent_values_and_orphans_stay_side_by_side_in_their_order` | `orphans_stay_orphans_beside_the_values_of_their_keys`. `placing.rs` has the order of concurrent values. |
| `a_value_that_shows_again_in_the_former_journal_counts_as_pending` | `a_put_that_has_turned_firm_counts_as_pending_until_it_is_copied` |
| `acknowledged_values_under_another_phones_pending_writes_are_not_given_up` | `a_founder_that_has_missed_a_removal_makes_orphans_of_the_thiefs_writes`. `assert_has_values` now allows no thief's value beside the owner's. |
| `a_pending_write_replaces_a_value_for_good_once_its_own_phone_has_joined` | `orphans_give_way_to_copies_once_their_phone_has_joined` |
| `a_joiners_edit_ends_the_old_copy_though_a_pending_write_hides_that_edit` wanted the thief's value. | It wants the joiner's, and the thief's as the orphan. |
| `the_end_of_a_copy_does_not_account_for_the_same_value_in_doubt` | `a_further_successor_keeps_an_orphan_beside_the_copy_of_its_key`. Only 0.9.0 makes the old state. |
| `an_overfilled_successor_ends_no_copy_before_its_value_is_set_aside` | `an_overfilled_successor_ends_no_orphan_before_its_write_is_copied` |
| `a_wake_that_leaves_saves_unfetched_is_remembered` counted copies. | It counts as many orphans. |
| Those on room to take back: `a_device_takes_back_no_more_copies…`, `a_nearly_full_successor…`, `a_pass_with_no_room…`, `a_pass_with_nothing_to_copy…`, `small_copies_are_taken_back…`, and two known issues of a third of the quota | `a_pending_edit_or_delete_of_a_film_takes_no_room_for_that_film` |
| `taking_back_a_copy_leaves_room_for_the_new_values`, `a_joiner_with_no_room_for_that…` | `firm_writes_get_room_before_orphans` |
| `a_joiner_that_copies_anothers_edit_takes_back…`, and the known issue of a missed commit | `a_joiner_makes_an_orphan_of_a_third_phones_edit_whatever_commits_it_has_missed` |
| `a_device_takes_back_a_copy_whose_value_it_had_set_aside…`, and the known issue of a discarded orphan | `a_discarded_orphan_is_not_listed_again_and_spares_no_copy` |
| `a_second_successor_takes_back_a_copy…` | `an_orphan_ends_in_a_further_successor_once_its_write_is_copied` |
| `a_device_takes_back_a_copy_that_it_made_with_its_earlier_key` | `a_device_ends_a_copy_that_it_made_with_its_earlier_key` |
| `the_history_has_each_value_that_was_taken_back…`, and the known issue of its order | The first three tests in `orders.rs` |
| The known issue of a lingering orphan wanted none. | `a_value_that_the_owner_has_replaced_on_another_device_is_no_orphan` wants only the third phone's delete. `a_value_in_doubt_goes_once_the_owner_has_replaced_another_devices_copy` has a true doubt. |
| The case `removed-joiner-forgets-its-deletes` wanted those writes to count at once. | It wants them listed, and to count once they are kept. |
| The model `accounts.rs` let a hidden value be an orphan. | It must show. |

## The simulator's `successor` checker

It wanted each key's values to equal those of a stale read before. It now wants:

- the settled values and the device's own pending ones among those, in their order;
- each other one as an orphan, with the same bytes;
- no further value, unless that is settled or the device's own, and its key has an orphan;
- exactly the settled values, if the device has nothing pending.

The seeded storms and histories in `successors_copies/` are unchanged.

## A second reading

Each test was read beside its former text. **The new checks are as strict as the old, except in the three places below.** Where only the set-up changed, the assertions are indeed the same.
The model, `assert_has_values` and the tests of the history are stricter. Two tests that the tables leave out were only renamed, and a third, of a sleeper's late copy, has one more assertion.

- **The simulator's checker is looser than equality.** It objects to no surplus orphan, and does not ask for the orphan of a pending delete. So it would pass [the orphan of a replaced draft](../testing-firm-copies.md).
- **`the_end_of_a_copy_does_not_account_for_the_same_value_in_doubt` has no equal.** 0.9.0 can leave that state, and `account_for` still guards against it, but no case makes a further successor from it.
- **The tests of keeping and discarding what is "in doubt" now use orphans of pending puts.** Those are stored alike but end by another rule. A true doubt is kept only in `placing.rs`, with room to spare.

**Since this reading,** the simulator's checker objects to an orphan whose value the former identity has only as a settled one, or not at all. It still allows the orphan of a pending value that another has replaced.

**Second reader** (a model): stricter. One demand was added and none removed. It is skipped on a device that can read only stale data, and says nothing of a surplus orphan of a delete.
