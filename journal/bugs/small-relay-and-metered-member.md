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
Outside a recovery, a guardian whose wakes last under a second still leaves a refill to the devices.

**Given up.** Never starting again for a metered member: its receipt for a small save would wait for Wi-Fi. Sending the chunks of devices that left between phones too:
a phone that has the chunks gets the base as well, so that would only spend metered bytes earlier.

## Still open

**A member with no room keeps a small relay from forgetting** (`known_issue_a_member_with_no_room_does_not_stop_the_forgetting`). No fix was built. The relay cannot
tell such a member from a slow one: a phone also says `full` to stop a slow answer. Nor may it simply pass the member over, because a full guardian keeps a reserve for
what closings name (R16), and a recovery may need it to fetch that. A cure needs a question that says which facts the member still has room for.

**A small save stays pending while it needs a guardian that has lost its data folder and is metered**
(`known_issue_a_metered_guardian_fetches_its_lost_copy_for_a_save_that_needs_it`). That guardian may sign nothing until it has the whole journal again (R14).
Fetching for any pending save was given up, since nearly every wake sees one. A cure needs the guardian to remember across wakes how long a save has been pending.

**Also open: refetch-jams-behind-metered-guardian,** found on 0de4695 by the tester of small relays and refills (a model). A mailbox lets go of chunks that a metered member lacks only if it knows that a quorum
holds them, and after a wipe it does not. No cure has been tried. One to try: once a guardian has approved a recovery, a metered one fetches the chunks that a cramped mailbox holds.
