# Checks that changed because nothing is destroyed without consent

The rules are R17 and R18, and the argument is in [destroy-only-on-consent.md](../destroy-only-on-consent.md). A check that expected data to go while a device slept, while no app was used,
or with one device, cannot pass. Each now gives the consent or the second yes, and demands the same outcome. No seed changed.

## Cases on the real programs

The replacements are in `tools/cases/space/`. The five cured cases of the known issues are unchanged in `tools/cases/silence/`.

| Case | Change |
| --- | --- |
| `full-journal-refuses-deletes`, `orphans-never-freed` | The tablet is added after the founding, so a `guardians deal` follows, and both devices list their keys. Nobody says yes to a release. |
| `old-yes-blocks-release`, `sleeping-objection-blocks-release` | One device is awake. Its quota is 8 MB, so that it asks, and the guardians say yes. The old yes and the old cancel must still not block that. |
| `weekly-wake-grows-with-history` | Its set-up drops the history by `compact` with yeses. The measurement is the same. |

## Tests

| Test | Change |
| --- | --- |
| All that use `pass_days` of `deletion.rs` or `space.rs`, `pass_weeks` of the stories, and two of `repairs/` | Each device that wakes also reads. One of `repairs/` deals first, since its device was added again. |
| `everyone_drops_the_data_after_thirty_days_though_no_device_wakes`, `a_phone_that_was_away_refills…`, `a_final_deletion_ends_on_time…`, the Python story, `promise_check/deletion.py` | Devices that will be away consent in advance. A dead mailbox now costs no week. |
| `a_mailbox_that_has_left_the_list_puts_off_no_deletion`, `in_each_order_of_outages…`, `a_cancel_through_a_wiped_relay…`, `guardians_with_no_room_for_a_cancel…`, `a_refetch_after_a_compaction…`, `a_release_spoils_no_proof…` | The guardians say a second yes. Where there is a cancel, it must hold against that too. |
| `a_new_key_drops_no_cancel…`, `a_cancel_by_an_old_key_holds…`, `a_metered_device_holds_a_release_back…`, `the_cancel_of_a_device_that_then_sleeps…` | Nothing may go while the device sleeps. It must go once that has woken. |
| `a_cancel_that_comes_too_late…`, `a_change_that_was_cancelled…`, `setting_the_clocks…`, `more_spans…`, `a_long_survey…`, `history_lists_no_value…` | The second device wakes to consent. |
| `after_a_theft_the_wait_starts_again…`, `a_devices_own_cancelling…`, `cancels/leaving.rs` | The journal is over three fifths full, and the guardians say yes to any release. The days are the same. |
| `a_device_whose_seat_another_has_ended_need_not_object` | Devices no longer cancel the deletion. It must not end, and the question must show the lost seat. |
| `it_outlasts_two_recoveries_in_a_row` | Weaker in one way: that cancel is no longer kept, so a second yes could overrule it. The value must stay without one, and the question must name the device. |
| The three `known_issue_` tests of lost cancels, and six more of `unheard_cancels.rs` | They are named for what holds now. What they assert is the same. |
| `journal/tests/models/objections.rs` | It checked the 64 kept seats and the word of old keys, which are gone. It now checks consents and objections in every order of five changes of seats. |
| `a_guardian_that_resigns_keeps_the_data…`, `a_newcomer_that_resigns…` | Stricter: the data stays for years, until a replacement or a later commit. |
| `a_notice_starts_only_when_it_is_passed_on`, the notice in `setting_the_clocks…`, `a_thief_who_has_the_note_deleted…`, the walks of `phases/` | No notice runs out. They use `resign_and_drop` where the data must go. |

## The hostile simulator

| Check | Change |
| --- | --- |
| Guardians | They say yes by themselves to all but a release or the end. |
| `deletes` | They say second yeses in the calm, since a device may be lost. |
| `months` | Devices read in each wake. Without two that count, the owner asks for a compaction and the guardians say yes. Every replaced value must still go in 130 days. |
| `waits` | Stricter: a notice no longer lets a guardian drop the facts. |
