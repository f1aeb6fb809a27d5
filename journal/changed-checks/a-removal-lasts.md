# Checks that changed when a removal began to last

[The rule](../a-removal-lasts.md) no longer gives facts back to a device that removes its remover. All are in `tests/node/removals/leaving.rs`.

| Test | Change |
| --- | --- |
| `a_leaving_device_still_saves_and_gets_facts_again_by_removing_its_remover` | It demanded that the device read the password after that step, and now demands that it does not. That such a device gets everything back, and has its save acknowledged, is now in `a_device_that_a_sleeper_has_cut_off_is_told_and_gets_all_back_by_removing_that_one`. |
| `nor_does_a_phone_that_it_proposes_as_a_guardian_until_it_is_no_longer_leaving` | The same for its newcomer. |
| `known_issue_a_stolen_device_gets_no_later_save_though_its_rotation_beats_the_removal` | It passes, also with a new key, with one relay down and on a service. |
| `a_removal_that_cannot_be_proposed_in_this_epoch_holds_no_save_back` | It also demands that the stolen device does not get the save. |

**Second reader** (a model): the first and the last are as strict about the new rule. Two are looser.
`nor_does_a_phone_that_it_proposes_as_a_guardian` now only demands twice that the newcomer lacks the save. It no longer catches a newcomer that stays shunned after the removal has ended, or a set-up in which it could never have got the save. To mend it, cancel the removal at the end and demand the save.
In the former expected failure the thief met the mailboxes alone. Now all guardians wake with him, and could bring a mailbox a word that it lacked. To mend it, let him meet the mailboxes alone first.

**Both are strict again.** The first also plays each set-up with a removal that is only in the letter, cancels it, and demands that the newcomer gets the save. In the second the thief meets the mailboxes alone first, and then the guardians too.

**Second reader** (a model): the second is as strict again. The first now catches a set-up in which the newcomer could never get the save, and a shunning that outlasts a cancelled letter. It ends only a removal that was never proposed, so it would still miss a newcomer that stays shunned after a proposed one has ended.
