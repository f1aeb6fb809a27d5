# Expected failures that became limits of trust

Each demanded what [no rule can give](../honest-answers.md). Its successor plays the same history, and demands the honest answer.

| Expected failure | Now demands |
| --- | --- |
| `…a_cancel_after_its_devices_own_consent…` | `cancel_may_be_late` |
| `…a_relay_that_was_cut_off…`, `…relays_that_are_put_back…` | `complete_as_of` stays before the save. |
| `…cut_off_from_its_vote_signs_again`, `disk-snapshot-signs-again` | Both devices halt once the commits meet. The case on the real programs is gone. |
| `inode-alone-misses-copy` | Gone. `health_names_a_guardian_whose_file_system_would_miss_a_copy…` runs on disks in memory. |
| `…has_receipted_a_thiefs_write…` | The key is listed for review until it is saved again. |
| `…a_stolen_phone_that_connects…` | The version names its device. |
| `…a_thief_who_has_dealt…` | `needs_deal`, but not after a new key alone. |
| `…a_deal_shuts_out_the_old_vault…` | `was_passed_over`, until the next deal. |
| `…names_only_former_relays…` | A token by hand reaches all members. A misdirected one is refused. |
| `…a_wiped_device_saves…` | It waits, and names the busy relay. |
| `…lost_32_data_folders…` | Gone. `a_seat_has_logs_for_32_data_folders…` already holds the bound. |
| `old-relays-busy-is-not-a-relay` | The message names both causes. |
| `second-restart-fails-sync` | Exit 5 with the cause, and 0 once a quorum has woken. |
| `stale-vaults-backup-names-abandoned-identity` | `abandon` ends it. |

These have no answer to give, so they only pin the limit: `…cut_off_from_its_closing…`, `…a_false_wrap…`, `…a_link_to_a_replaced_vault…`, `…a_replaced_guardian_is_lost` and the model `…after_a_late_fact`.

`a_scan_counts_the_keys_that_have_no_value_in_its_scope` went with `scan`. The test of pending deletes in `answers.rs` counts pages on both paths.

`a_wake_goes_on_whichever_page_is_damaged` has a guardian whose own identity is a draft with a save. Its `sync` may now end with that cause, and with no other failure.
`a_draft_whose_vault_was_copied_back_can_sync` expects that cause before the copy.

**A second reading** found each successor as strict about the honest answer, but for these two.

- `inode-alone-misses-copy` was the only check that the real file system's probe notices a blind system. A disk in memory is just told so. `health-names-guardian-that-misses-copies` brings that back on the real programs.
- `…a_stolen_phone_that_connects…` demands only the device's name, which 0.9.0 gave too. It pins the limit, and checks no new answer.

`disk-snapshot-signs-again` needs no successor of its own. `halted-identity-looks-current` plays its history on the real programs, and demands the halt. It took a missing halt for a failed set-up, and now takes it for a bug.
