# Checks that changed as guardians began to vouch

[The rule](../guardians-vouch.md) changed on purpose. No seed did.

| Check | Change | Why it is as strict |
| --- | --- | --- |
| In `node/sign_in.rs`: those with one mailbox that is put back, bad or silent, or with restarted ones. In `sockets/sign_in.rs`: the removal through a spare. | They demand the same keys, and now a doubt. | Current keys were the bug. They still demand those once both answer and a quorum has synced. |
| Those among them that remove a device while the home is down | A week passes first, or on sockets one relay stays up. | They also demand that the removal waits. |
| The tests with a thief's mailbox | The first look-up is current only if it asked the home. | What they demand of the later ones is the same. |
| `a_look_up_follows_a_signed_list_to_another_home` | The phones really move. | It only imitated that. |
| `a_mailbox_that_alters_a_commit_changes_no_key_and_fails_no_look_up` | Flips byte 43, not 30. | 13 new bytes come before it. |
| `refilled-mailbox-never-home-again` | With both relays up, the state must leave no doubt. | Its set-up needed current keys with a relay down. |
| `spareless-phone-hides-removal` | Eight days pass before the removal. | The same verdict. |
| The set-ups `with_a_base_above_rival_junk` and `with_orphan_on_a_guardian` | A week passes once the only relay is down. | They commit from phone to phone as before, and all assertions stay. |
| `a_removal_that_loses_to_the_guardian_change_that_it_passed_is_made_again` | The relay is back for the last step. | The race is over by then. |
| `a_closing_stays_in_though_the_phone_has_used_its_version_since` | Compares a guardian's closings within each epoch. | That is R9. A crash between the accept and the closing is new, and lets both recoveries win in turn. |
| `holders_that_take_turns_being_away_cause_no_repair_traffic`, and the transcripts | Allow the new messages. | The bound on a frame stays. |
| `whoever_deletes_their_identity_still_guards_their_wards` | Its bound of 20,000 bytes leaves out the ward's journal. | It is looser by that much, and now the same as for any deleted journal. The ward's new row of 12 bytes had made it 20,002. |
| The hostile simulator's calm | If all relays stay down for good, each wait may have one more week. | That is the new rule's bound. With a relay up, which is nine seeds in ten, nothing changes. |
| The model `look_ups.rs`, and its planted bugs | Replaced. | It excused every removal that no answering mailbox had. |
