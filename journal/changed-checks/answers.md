# Checks that changed with the last wrong answers

No seed or limit changed.

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `a_first_guardian_tells_a_wiped_service_from_a_draft`, which is renamed, and `an_empty_mailbox_under_an_old_key_is_not_taken_for_a_drafts` | The wake before the founding must now fail too. | [No empty mailbox is evidence](../stamps.md#a-first-guardian). The wake after the wipe must fail as before. |
| The known issue of an invitation that is dated after a wipe | Part of `a_guardian_that_slept_through_the_founding_does_not_take_wiped_relays_for_a_draft`. | It passes. |
| The known issue of a guardian that guesses the home | Now `a_guardian_that_takes_its_own_relay_for_the_home_misses_nothing_if_a_device_has_used_that`. | It demanded a failed wake, since the save was missing. It now demands the save. `own-old-relay-vouches` has the real mailboxes of an earlier release, which it only imitated. |
| `a_compaction_drops_an_ended_copy_before_what_has_ended_it` | Eight more days pass before each compaction, and during it. | [A copy waits for each device's weekly look](../a-successor.md#a-copy-that-stays-unsent). It demands the same values and history. |
