# Checks that changed with the rule for look-ups

The argument is in [signing-in.md](../signing-in.md#when-a-look-up-may-say-from_current_mailbox). No seed or limit changed.

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `a_device_that_was_removed_through_a_spare_does_not_make_its_mailboxes_current`, `a_removal_that_went_through_a_spare_is_not_missed` | Under a signed list they get current keys only with the spares named. | They also demand that keys are never current without those. |
| `a_tokens_relay_that_the_phones_operator_has_retired_is_no_shared_one` | The guardians fill the new home first. | The wake must still succeed without the retired relays, and must now fail before that. |
| `a_guardian_that_takes_its_own_relay_for_the_home_misses_nothing_if_a_device_has_used_that` | Its wake fails until a token names the home, where it succeeded at once. | It must still hold the save. It no longer vouches on the word of a relay outside the home. |
