# Relays that had no say closed gaps, or kept them open

Cases: unused-acceptance-fails-sync, spare-fails-restart, own-relay-down-fails-restart, own-relay-vouches, own-relay-vouches-after-restart, spare-relay-looks-current, relisted-relay-looks-current,
resumed-relay-answers-too-soon, old-backup-looks-current and second-restart-fails-sync, which is open. Found by the tester of mailboxes as evidence (a model).
[mailbox-is-not-current.md](mailbox-is-not-current.md) caused the first three and the last, and missed the others. No rule of R1 to R19 changes.

| How it showed | Cause | Fix | Test in `wakes/vouching.rs` |
| --- | --- | --- | --- |
| Each `sync` failed for an unused acceptance, before the founder's first wake and after its circle was gone. | An empty mailbox's denial never counted, and nobody was there to fill it. | For a phone that was never let in, it counts once all mailboxes have been empty for 30 days, or the phone has resigned. See [A first seat](#a-first-seat). | `an_unused_acceptance_fails_no_wake_once_no_mailbox_has_had_the_journal_for_30_days`, and the next |
| A dead spare, or a guardian's own dead relay, failed `sync` after a restart. A live one vouched for wiped relays. | Every relay that the phone dialled counted as the journal's. | `shared_mailboxes` says which the members surely use, and which they may. Only the first vouch, and only the second are needed. | `a_relay_that_only_one_guardian_uses_vouches_for_nothing`, and the next two |
| A relay that was off the list, then or earlier, said "caught up" without a save. | Only restarts and pauses were gaps. | Off the list it answers with the gap `Moved`, which no word closes. Back on it, it counts as lost. | `a_relay_that_is_off_the_list_is_no_evidence_whoever_fills_it`, and the next |
| The same if it was stopped while it was off the list (relay-forgets-time-off-list, found by the tester of waits, a model). | It knew only the lists since its start. | Each mailbox keeps the version of its last list. If the relay starts two or more versions later, it counts as lost. | `a_list_that_a_stopped_relay_has_missed_counts_as_time_off_it` |
| By reading: a list that shrank to one relay let that one close its own downtime. | All mailboxes together close downtime, and the one that had been up no longer counted. | Each mailbox also keeps the journal's mailboxes. If a list takes one away while downtime is open, that becomes `Missed`. | `a_relay_that_a_list_has_left_alone_does_not_close_its_own_downtime` |
| A resumed relay answered before it had noticed its pause. | Only the keeper's thread looked at the clock. | The keeper sets a deadline, which each question checks. | `nor_is_one_that_was_paused`, in `refills.rs` |
| By reading: new downtime could be over at once. | It took over the 30 days of an older gap. | It has its own. | `new_downtime_has_30_days_of_its_own` |
| A backup from before the upgrade passed for a restart, as did a folder that was set aside and moved back. | Only the folder knew its number. | The number is noted beside the key too, from the first start that finds mailboxes. | `a_relay_notices_a_folder_from_before_its_upgrade_or_its_wipe`, in `sockets/relays.rs` |

The mailboxes are told of a list as soon as the relay adopts it. At first they heard at the next tending, so one that phones filled within that second counted as lost. By reading, that is why the control of spare-fails-restart failed
once. That race has no test in the suite.

Ruled out: a wiped relay with no room does not help to close downtime. It either denies with no chain, or has taken the genesis and is lost (`a_wiped_relay_with_no_room_does_not_help_to_close_downtime`).

**Checks that changed.**

- `a_ward_with_no_quorum_left_fails_its_guardians_wakes_only_for_30_days` wipes both relays, where one was down for good. Its restarts still must not prolong the loss.
- `nor_is_one_that_was_paused` lets the clock run past the deadline, where it told the relay of the pause.

**Cost.** Only the outcome of a wake changes, and saves go through as before.

- A phone that reaches only relays that are off the list fails each `sync`. That includes an app that has no operator key, and so never follows the list.
- With one relay down for good and no quorum left, each restart of the other fails wakes for another 30 days.
- A relay that gets a list after phones have filled it counts as lost until their next wake.
- So does a mailbox that nobody has asked for between two changes of the list, if its relay has restarted after the second. Under a signed list, each mailbox has one more row.
- A relay that goes back to 0.6.0 with a new data folder counts as wiped at its next upgrade.
- `Gap` has one more value within wire version 4. A relay has one more file, and keeps in memory each list that it has had since its start.

**Given up.** Making each change of the list a gap in all mailboxes: replacing a dead relay would fail all wakes until a quorum had woken.

## What no rule can cure

**A second outage** (second-restart-fails-sync). In one history the first relay restarts, nobody saves, and the second goes down. In another, phones that are online get a save acknowledged through the second during that
restart, which takes them a few round trips. The first relay and a sleeping device have received the same bytes in both, so the wake ends alike, and in the second it must fail. No restart is too short for that, and a clean stop changes
nothing. A cure needs relays that ask each other, or saves that wait for both. The first helps only if the second relay is still up by then, and the second stops all saves while one is down. The wrong answer is the worse bug.

**A list that no relay knows.** If a new app drops one of two relays, the other has seen only a restart, and a phone that was set up with that app has only ever had one relay. Both hear what they hear when an only relay restarts, which
must fail no wake. A phone that remembered its earlier app's relays could do better for itself. With a signed list the relay knows, as above.
[One home](../one-home.md) has since cured that, because tokens name both relays.

## A first seat

A phone that was seated in its sleep, and whose mailboxes were all wiped, hears what one hears whose inviter has not woken since the founding, or is gone. No rule tells them apart, so one of them must lose. At first all three
caught up, which was a wrong answer for the first, and `an_empty_mailbox_cannot_tell_a_phone_that_it_is_only_invited` was weakened for it. Now none does, and that test is as strict as before.

An empty mailbox is treated as a lost one. It is no evidence until it is filled, or for 30 days of steady time from the wake that first found all of them empty. One row in the data folder holds that time.
The test is `a_phone_that_was_seated_in_its_sleep_does_not_take_wiped_relays_for_no_seat`.

**Cost.** An invited phone's `sync` exits with 5 until the founder's first wake. If its circle is gone, it does so for 30 days or until the phone resigns. The two tests of unused acceptances now expect that.

**Left.** A phone that was invited to a draft still takes empty mailboxes at their word. They are empty for as long as the owner gathers guardians, so the same rule would fail the wakes of every first guardian.
It now [compares the store's age](../stamps.md) with its invitation's date.

## Left, by reading

- A relay that cannot write beside its key, or has never started with mailboxes, does not notice an earlier folder.
