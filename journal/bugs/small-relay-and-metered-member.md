# A relay with less room than the journal stalled on a metered member

Cases: metered-guardian-restarts-relay-for-ever, metered-third-guardian-jams-recovery and short-wakes-never-refill. Found by the testers of wakes and relays, and of
load and faults (models). The first came with the fix in [metered-guardians-hold-others-up.md](metered-guardians-hold-others-up.md).

A mailbox that has only a part of a journal lacks the facts that show what a metered member needs, and the receipts that show what a quorum holds.

| How it showed | Cause | Fix | Test in `tests/node/forgetting.rs` |
| --- | --- | --- | --- |
| The mailbox started again for ever, and a recovery or a small save never ended. | It started again for the chunks below a base or a small save. That fact was then out of reach, so the member seemed to need no chunks, and they were let go again. | It notes the needed chunks before it starts again. From then on it sends them to metered members, and waits for those. | `a_metered_guardian_gets_the_forgotten_photos_that_a_small_save_follows` |
| With three live guardians, one metered, a recovery stopped and the relay was full for all. | Only two guardians fetched, which is no quorum. The base that would make the third fetch did not fit. | While a mailbox lacks a base, the chunks of the devices that left count as needed. So does what it holds of a log whose head a closing names. | `a_recovery_ends_though_a_metered_guardian_lacks_the_photos` |
| The same, when a device fetched its lost copy. | After starting again, the mailbox no longer knew that a quorum held what it had let go. | What lies below the heads that it let go counts as held by a quorum. | `a_device_gets_its_copy_back_from_two_guardians_while_the_third_is_metered` |
| During a refill, phones downloaded ten times the journal and kept nothing. | A phone that has a base names no retired log, and a mailbox without that base took it to lack them. | An answer leaves out the logs that the asker's base has retired. A late fact there follows once both have the base. | `a_refill_is_not_sent_to_the_guardians_whose_base_has_retired_it` |
| Guardians whose wakes lasted under a second never refilled a wiped relay, so a recovery never ended. | A phone that did not write a backlog first waits for its author for over a second, in each wake anew. | During a recovery, holders give at once. | `wakes_of_under_a_second_fill_an_empty_mailbox_for_a_recovery`, in `windows/progress.rs` |

No rule of R1 to R19 changes. A mailbox that has started again for a metered member has one new row, which older relays would ignore.

**Cost.** After a removal, a metered member fetches the removed device's chunks from a mailbox before the base exists, orphans included. Chunks that one metered
member needed of a small relay go to the other metered members too. Guardians that are awake together during a recovery may each upload the same backlog.

**Given up.** Never starting again for a metered member: its receipt for a small save would wait for Wi-Fi. Sending the chunks of devices that left between phones too:
a phone that has the chunks gets the base as well, so that would only spend metered bytes earlier.

## Four more stalls

The first is the case refetch-jams-behind-metered-guardian, found on 0de4695 by the tester of small relays and refills (a model). The others were left open by the fixes above.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Through a small, wiped relay, a recovery waited for Wi-Fi if one of three guardians was metered and another had lost its data folder. | A mailbox lets go of chunks that a metered member lacks only if a quorum holds them, and after a wipe it could not know that. | A guardian's `Outdated` names the settled heads. The mailbox keeps them, and counts what lies below as held by a quorum. | `a_guardian_gets_its_copy_back_through_a_wiped_relay_while_the_third_is_metered` |
| A member with no room kept a small relay from forgetting, so saves stayed pending. | The relay waited for every member that asked, and could not tell a full one from a slow one. | A question says that the asker's disk has no room for another run. While the phone lacks what closings name, what it has vouched for or a base, it says so only once its reserve is gone too (R16). A nearly full relay treats it as it does a metered one, and still keeps all that no quorum holds. | `a_member_with_no_room_does_not_stop_the_forgetting`, `a_member_with_no_room_does_not_stop_a_recovery` |
| A small save stayed pending while it needed a metered guardian that had lost its data folder. | That guardian signs nothing without the whole journal (R14), and fetched it only for an agreement. | An answer to a phone that wants no chunks says where the pending saves begin. The guardian stores that, and fetches once it hears the same position a day later. It needs the peer's word, since it cannot store a save that replaces a photo. | `a_metered_guardian_fetches_its_lost_copy_for_a_save_that_needs_it`, and the test after it for saves that do not |
| Outside a recovery, guardians whose wakes lasted under a second never filled a wiped relay. | They first waited for the author, in each wake anew. | A holder gives at once to a mailbox that has lost the journal, and if all mailboxes in reach lack settled facts. | `wakes_of_under_a_second_fill_an_empty_mailbox_with_no_device_awake` |

**Checks that changed.** `a_relay_with_no_room_for_the_end_drops_the_data_too` used the second bug to keep a photo on its relay. It now uses a photo that no guardian has fetched, and asserts the same.

**Cost.** One byte in each question and each `Done`, within wire version 4, and one row each in such a mailbox and on such a guardian. The save waits one to two days, and the guardian then
downloads the whole journal on a metered link. Members that are awake together may each upload the same backlog to a wiped relay. A phone that gets room again may need a refill.

**Given up.** Having a metered guardian fetch all that a cramped mailbox holds once a recovery has a yes: it spends metered bytes, and leaves a lost copy stuck outside a recovery. Counting a phone as full
at its journal's quota: in a full journal every member is, yet each has room for deletes and for the saves after a recovery, and would miss them. A phone with a lower quota than the
owner's now [refuses the seat](../dated-invitations.md), or counts as full once its reserve is spent.
