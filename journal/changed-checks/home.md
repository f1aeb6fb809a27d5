# Checks that changed because a journal has one home

The argument is in [one-home.md](../one-home.md). No seed or limit changed.

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `mailboxes_that_have_been_dead_for_30_days_are_reported_and_tried_daily`, `days_on_which_no_peer_answers_do_not_count_against_them`, `an_answer_between_two_failures_ends_the_outage` | Now `no_other_relay_counts_however_long_the_home_has_been_dead`. | Outages are no longer timed. The wake must fail on all days on which it had to, and after 30. |
| `relays_that_the_ward_has_left_do_not_speak_for_those_that_it_uses`, `nor_do_they_make_a_wiped_one_current` | Now `new_apps_do_not_move_the_home_for_devices_either`, and the next. | A new app no longer moves the ward. They demand the same of the relays that are not the home. |
| `mailboxes_that_a_guardian_cannot_dial_fail_its_wakes_for_30_days` | Now `a_guardian_that_cannot_dial_its_wards_new_relay_gets_each_save_or_fails_its_wake`. | The ward no longer leaves the home. So the guardian must hold each save after a wake that succeeds, and fail without the home, also after 30 days. |
| `a_tokens_relay_that_the_phones_operator_has_retired_is_no_shared_one` | Its lists are signed. It no longer has retired relays become shared again by answering. | That guarded against another operator's list, as `only_the_list_of_the_homes_own_operator_moves_it` now does. |
| `a_relay_that_a_list_has_left_alone_does_not_close_its_own_downtime`, `a_journal_from_before_passes_gets_one_from_the_relay_that_it_has_left`, `a_relay_gets_nothing_while_it_is_off_the_list_and_serves_again_once_it_is_back`, `revokes_after_new_relays` | The phones' lists are signed. | Only the set-up changed. With an unsigned list the phones keep the old relays. |
| Two tests in `sockets/passes.rs` | A device that is given another relay has caught up with its home. | They still demand `NoPass`, as excused, and that the new relay holds the journal. |
| `a_wake_names_what_is_at_the_address_of_its_relay` | For `AnotherKey`, the right key is dialled at another relay's address. | The same fault, with no second mailbox. |
| The `known_issue_` tests of two failures, of a new app, and of a first guardian, and `upgrade-with-new-relays-drops-ward` | They are ordinary checks. | They pass. |
| `holders_that_take_turns_being_away_cause_no_repair_traffic` | An answer may carry a [stamp](../stamps.md). | It is part of a comparison. The bound on each frame stays. |
| `BARE_ASK`, in `links.rs` | One more zero. | A question has one more option. |
