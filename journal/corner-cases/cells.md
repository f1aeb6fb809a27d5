# The three relays of a cell

The corner cases and tests of [cells.md](../../docs/protocol/cells.md), which has the main rules.

[cells.md](../../docs/cells.md) says how to run cells, and [layouts.md](../../docs/protocol/layouts.md) how they change. The tests named here are in `kinfold-core/src/relay/twins/tests/`. In the examples, A, B and C are twins.

## A round confirms

**Invariant.** What a relay has confirmed, or shown to any phone, is synced in two sites.

**Rule.** Each group commit of a relay is a **round**. Under load there is one in 15 ms. While the relay syncs, it sends both twins each mailbox's new goods and its digest.
A twin takes the goods, syncs, and says which digests match its own. The first match ends that mailbox's round, so nothing has to notice a failure.

A twin may send goods that it never gets to sync. So a relay shows a twin's goods only after a round of its own. It starts one at once if a phone listens.

**Example.** C has frozen. A save reaches A, B matches, and A confirms. A guardian that listens on B gets the save after B's own round, which A matches.

**Tests.** `an_upload_is_confirmed_only_once_two_sites_have_synced_it`, `a_twins_goods_are_not_shown_while_they_are_on_one_disk`.

## A question waits for a round

**Invariant.** An answer has all that was confirmed or shown before its question came.

**Rule.** A relay takes goods at once. All else that a phone says waits for a round that began after it came, and so does a genesis.
Any two pairs of twins share a relay, so that round brings whatever the other two have confirmed. If goods have come meanwhile, the answer waits for one more round.

A round can bring the removal of a phone. What the relay had written for that phone is then not sent.
The same holds for all phones if a commit voids a receipt that was made ahead for its epoch, since no disk may ever sync that one.

**Example.** A and B confirm that a stolen phone is removed, while C is cut off. The owner then saves through C, where the thief still listens. The save's round brings the removal, so the thief never gets the save.

**Tests.** `a_round_that_began_before_a_question_does_not_answer_it`, `a_removed_phone_gets_no_news_from_a_relay_that_has_missed_its_removal`.

## If digests differ, each pulls once

**Invariant.** No stream of saves, and no liar, keeps a journal waiting.

**Rule.** If a twin's digest differs, each of the two **pulls** from the other: it says what it holds, and is sent the rest in pages. Only that mailbox waits.
The round ends once both have pulled and synced, **even if their digests still differ.**

A pull takes commits, then statements, then facts, and then the statements again. If it has brought a commit, it compares once more, since a commit changes which statements are kept.
No fact passes a statement that came before it, but for a receipt. While a phone is being removed or is revoked, facts cross only in pulls, so no twin gets a later save without the removal.

| A piece of goods | The pull |
| --- | --- |
| Is forged, or is a liar's rival to one that is held | Refuses it, and goes on |
| Belongs to the other chain of a journal that has halted | Drops it, and goes on |
| Is of an unknown kind, or lacks what comes before it | Fails. If the other twin cannot end the round either, phones hear `Busy` after 2 s. |

**Example.** A guardian signs three rival receipts, and gives one to each relay. The digests never match again, and each round takes one more round trip.

**Tests.** `saves_on_all_three_relays_at_once_keep_nobody_waiting`, `rival_receipts_keep_the_digests_apart_and_stall_nothing`.

## Bounds apply to phones, and not to twins

**Invariant.** A twin takes all that another relay has taken.

**Rule.** A relay checks every signature of a twin's goods, but no quota, and no bound on branches, proposals or closings. So a thief can place three times the usual amount.
A relay can show only what a twin has room for too. So it tells phones `full` once its own disk, or those of both twins, have under 256 MiB free, or an eighth of a small disk. If both twins have room, it says `Elsewhere`.
A relay whose disk is really full takes no facts from twins either, but for deletes.

**Example.** A thief gives A and C 32 different forks each, and the owner's next save follows one of A's. C still takes that fork and the save.

**Tests.** `a_save_that_follows_one_of_a_thiefs_many_forks_reaches_every_twin`, `a_forgery_in_one_relay_reaches_no_twin_and_stalls_nothing`.

## After each start, a relay is unsure

**Rule.** A disk may have been put back while its relay was down, or while its machine stood still for over 10 s. So each relay has a **certainty**:

| Certainty | When | It becomes sure once it has caught up with |
| --- | --- | --- |
| **New** | No relay has been sure on this disk, or it is a copy, or its index is damaged | Two sure twins, or [it turns unsure](#a-new-disk-does-not-wait-for-good) |
| **Unsure** | After any other start, and on the first disks of a new cell | Two twins that are not new |
| **Sure** | From then on | |

To **catch up**, a relay compares a sum of digests for each partition, narrows those that differ down to mailboxes, and pulls these. It does so again each minute in which either disk has changed.

One twin is enough for a round only if both relays are sure. Otherwise the round waits for both twins, which catches that one mailbox up by the table above. If that fails, or one twin has been silent for 2 s, the round is **doubted**:
saves and votes go through, but answers say `Refilling`, with the kind `Lost`. An unsure relay that reaches only one relay of a sure pair says `Elsewhere`.

A doubt ends for one mailbox once a quorum of its guardians has said `Filled` to either relay of the pair. The mailbox then has all that was acknowledged or committed, but may lack pending saves.
Only the phones' links that are younger than the pair's link count, and older ones are ended. Phones hear of the end only in a new answer.

If a phone misses one of its saves during a doubt, that opens no gap, since the twin that is away may have it.

A mailbox that turns out to be damaged counts as new. Two sure twins refill it. If they cannot, it gets a `Lost` gap.

**Tests.** `an_old_disk_and_a_twin_that_was_away_give_no_current_answer`, `a_quorum_of_guardians_ends_the_doubt_through_either_relay_of_the_pair`.

## A new disk does not wait for good

**Invariant.** Once all three relays are up, all become sure with no operator. If something confirmed may be gone, its mailbox has a `Lost` gap.

**Rule.** Filling a disk takes hours, and a twin may restart meanwhile. So a new disk turns unsure in either of two ways, and then catches up as any unsure one does.

| Way | When | Cost |
| --- | --- | --- |
| **Levelling** | Each twin, still sure, has caught up with the other since it met the new disk. All that the lost disk had confirmed is then on both. That takes seconds. | None |
| A **write-off** | A twin is not sure before that. The relay takes all that both hold, and opens a `Lost` gap in each mailbox, 1,024 in a second. | Wakes fail until a quorum of the journal's guardians has filled it. |

**Example.** The power fails in all three sites, and A's disk does not survive. A and B may have confirmed a save that C missed, and nothing shows whether B's disk is old. So A writes off.

**Tests.** `once_its_twins_are_level_they_may_restart_and_one_may_even_come_back_old`, `if_a_twin_restarts_sooner_each_mailbox_is_lost_until_its_guardians_have_filled_it`.

## A body's place crosses

**Invariant.** Twins fill each other without the bucket, and a photo is stored there once.

**Rule.** A relay writes an upload's chunks to the [bucket](../../docs/protocol/objects.md) before it takes them. A twin pulls only each body's hash and place, and notes that object as its own.
So a relay uses a bucket only once a twin has left a word there, which shows that it is no folder of one machine.
If the bucket is out of reach or the upload is small, the bodies cross, and each twin later hauls its own copy.
Each twin is one more [store](objects.md#any-store-can-keep-an-object), which can keep an object that another has condemned. So a warrant's days count only while all three are sure and in reach.

**Example.** C's disk is replaced. It pulls some 50 bytes for each chunk, and reads nothing from the bucket until a phone asks.

**Tests.** `a_photo_is_stored_once_and_read_through_any_twin`, `an_empty_disk_takes_the_places_of_hauled_bodies_and_notes_their_objects`.

## Twins refill each other's lost objects

**Invariant.** A lost body comes back on all three relays if any twin or any member has it, whichever relay that member dials.

**Rule.** A relay that finds an object [lost](objects.md#a-lost-object-costs-only-its-bodies) tells its twins, and again when a member asks it or a twin has hauled something.
A twin that names the same object takes it for lost too, and asks its own members. One that has those bodies in another object says where. The relay reads them there, checks their hashes, and hauls its own copy.

**Example.** A tablet asks B for a photo that the bucket has lost. The owner dials only A, which asks her for it and writes a new object. B and C then copy that.

**Tests.** `a_lost_object_comes_back_from_a_member_that_dials_another_twin`, `a_twins_own_object_refills_a_lost_one_though_the_first_word_of_that_was_lost`.

## A cell inherits objects

**Invariant.** The cell that holds a journal can condemn all its stray objects, and no other cell condemns any.

**Rule.** When two disks meet, as twins or in a move, they leave word of that in the bucket. All disks that a chain of meetings joins are one [store](objects.md#a-store-deletes-only-its-own-objects).
A relay may condemn the objects of any of them but its two twins, which judge their own. It does so only while all three are sure and in reach.
No relay condemns or deletes an object of a partition that is moving, or that another cell holds. The objects of a deleted identity still go at once.

**Example.** C's disk is replaced, and a compaction later frees a photo that the old disk had written. A condemns it. A trial on copies of all three disks does not, since a copy has a new generation and has met none of the originals.

**Tests.** `only_a_whole_cell_condemns_what_a_former_disk_has_written`, `a_former_cell_condemns_none_of_the_objects_that_it_has_handed_over`, and the case `former-cell-strands-objects`.

## A backup is one more twin

**Invariant.** A backup has all that was confirmed before it began. A restore removes nothing newer, and makes no mailbox current.

**Rule.** The operator joins the lists of two sure relays of each cell. One of them reads each mailbox after a round that is not doubted, in the pages that it would give an empty twin.

A restore first signs a layout in which every generation is above the backup's. A relay then takes each batch of pages as a twin's, between two rounds.
It leaves out the slip's word that gaps were filled. It also lets the slip lift no ban and drop no facts, since the service that wrote it may have counted those on its own.

**Example.** A fork made Ann's mailbox start afresh before the backup. The service is lost, and she saves to the new one before the restore. That save stays.

**Tests.** `a_relay_that_has_missed_a_save_or_a_whole_mailbox_still_backs_it_up`, `a_restore_drops_no_newer_save_though_its_mailbox_had_started_afresh`.

## Nothing waits for the slower twin

**Invariant.** Memory between twins is bounded, and a large upload delays no other journal.

**Rule.** Two twins have two connections. One carries rounds and small pulls. The other, the **bulk lane**, carries chunks and catching up, with 4 MiB in flight.
Up to 8 threads handle one twin's rounds, each a mailbox at a time. A mailbox that is busy, as when it is compacted, sits out its relay's round and joins the next.
A connection ends if 64 MiB wait for it, or if the twin has owed the reply to a round for 10 s. The two then meet again, and catch up.
A relay that has reached no twin for 2 s says `Elsewhere`.

**Example.** A photo reaches A. Its round has only a digest, so B and C pull the chunks on the bulk lane, and the faster of them ends that round.

**Tests.** `chunks_take_the_bulk_lane_within_its_window_and_delay_no_other_journal`, `a_relay_that_reaches_no_twin_confirms_nothing_and_sends_its_phones_elsewhere`.

## The relay that a phone dials forwards

**Invariant.** It confirms only what the cells have confirmed, and after all that they have said against it.

**Rule.** A phone's link ends at a **front**, which cuts each frame by journal. Each cell's part goes over a **leg** to that cell's relay in the same site, or to a twin if that one does not serve. There it is served as a link of its own.
A frame is confirmed once all its parts are. The legs that are sending share the phone's credit equally. All legs between two relays share one connection, a **trunk**, on which small frames go first.

| If | The front |
| --- | --- |
| A leg ends, or its relay has not replied for 2 s | Ends the link with `Elsewhere` |
| The relay's links hold 160 MiB of its [budget](../a-budget-for-links.md) | Ends a link that sends over 32 KiB with `Busy`. At 256 MiB, any link that sends. |
| No relay of a cell has served for 5 s, while another cell does | Says `Busy` for that cell's journals, and goes on with the others |
| The phone seeks its seats | Asks all relays, and answers once two sure ones of each cell have |
| The phone gives a push token | Passes it to the cell of the phone's own key |

**Example.** A guardian's frame has receipts for journals in two cells. One cell confirms, and the other's relay dies. The frame stays unconfirmed, so the guardian dials again and gives both receipts once more.

**Tests,** in `relay/forwarding/tests/`. `a_frame_is_confirmed_once_all_its_parts_are_and_after_any_word_against_it`, `no_order_of_frames_has_a_front_confirm_too_much_or_stall`.

## Two twins agree on each push

**Invariant.** A cell sends a phone at most two silent pushes in any 60 minutes, whatever becomes of its disks and clocks. A token or a question that it has stored outlasts any one site.

**Rule.** A phone's [record](../../docs/pushes.md#the-rules) is kept by the cell of the phone's own key. Other cells send it their notes until it has stored them. Each twin notes a journal's questions, so none is lost with a site.
Any twin may write a record, and sends the other two its copy. A push leaves only once one of them has synced the same copy. If the writer dies before a push is due, a twin steps in within 15 s.

A twin that has missed a write **joins** the two copies. The one with more writes wins, but gains the other's pushes, what still waits there, and its token if that is the later one.
Twins compare all records when they meet, and once a day. A record that the layout gives to another cell goes there, and is dropped once two relays have it. Records are dated by the middle one of the three clocks.

A silent push also needs a **claim** on two relays, which keep it in memory for an hour. It leaves only if the twin holds no claim that the sender had not counted.
A relay that has started may have forgotten claims, so it takes no part until it has recalled those of both twins.

| After | Silent pushes | Visible pushes |
| --- | --- | --- |
| One site is lost, or relays restart one at a time | Go on | Go on |
| Two relays of a cell restart together, or one does while another is away | Pause for up to an hour | Go on |
| A partition has moved | Pause for an hour, for its phones | Go on |

**Example.** A and B hold the claims of Bob's two pushes while C is cut off. Then A dies, and C finds Bob due. B shows the claims, so C sends nothing.

**Tests.** `relay/push/cell/model.rs`, `relay/push/tests/cells.rs`, and `kinfold fleet hostile --cells --kind pushes`.
