# Relays that had no say closed gaps, or kept them open

Cases: unused-acceptance-fails-sync, spare-fails-restart, own-relay-down-fails-restart, own-relay-vouches, own-relay-vouches-after-restart, spare-relay-looks-current, relisted-relay-looks-current,
resumed-relay-answers-too-soon, old-backup-looks-current and second-restart-fails-sync, which is open. Found by the tester of mailboxes as evidence (a model).
[mailbox-is-not-current.md](mailbox-is-not-current.md) caused the first three and the last, and missed the others. No rule of R1 to R19 changes.

| How it showed | Cause | Fix | Test in `wakes/vouching.rs` |
| --- | --- | --- | --- |
| Each `sync` failed for an unused acceptance, before the founder's first wake and after its circle was gone. | An empty mailbox's denial never counted, and nobody was there to fill it. | For a phone that was never let in, it counts if all mailboxes are empty, or once the phone has resigned. | `an_unused_acceptance_fails_no_wake_once_no_mailbox_has_the_journal`, and the next |
| A dead spare, or a guardian's own dead relay, failed `sync` after a restart. A live one vouched for wiped relays. | Every relay that the phone dialled counted as the journal's. | `shared_mailboxes` says which the members surely use, and which they may. Only the first vouch, and only the second are needed. | `a_relay_that_only_one_guardian_uses_vouches_for_nothing`, and the next two |
| A relay that was off the list, then or earlier, said "caught up" without a save. | Only restarts and pauses were gaps. | Off the list it answers with the gap `Moved`, which no word closes. Back on it, it counts as lost. | `a_relay_that_is_off_the_list_is_no_evidence_whoever_fills_it`, and the next |
| A resumed relay answered before it had noticed its pause. | Only the keeper's thread looked at the clock. | The keeper sets a deadline, which each question checks. | `nor_is_one_that_was_paused`, in `refills.rs` |
| By reading: new downtime could be over at once. | It took over the 30 days of an older gap. | It has its own. | `new_downtime_has_30_days_of_its_own` |
| A backup from before the upgrade passed for a restart, as did a folder that was set aside and moved back. | Only the folder knew its number. | The number is noted beside the key too, from the first start that finds mailboxes. | `a_relay_notices_a_folder_from_before_its_upgrade_or_its_wipe`, in `sockets/relays.rs` |

The mailboxes are told of a list as soon as the relay adopts it. At first they heard at the next tending, so one that phones filled within that second counted as lost. By reading, that is why the control of spare-fails-restart failed
once. That race has no test in the suite.

Ruled out: a wiped relay with no room does not help to close downtime. It either denies with no chain, or has taken the genesis and is lost (`a_wiped_relay_with_no_room_does_not_help_to_close_downtime`).

**Checks that changed.**

- `an_empty_mailbox_cannot_tell_a_phone_that_it_is_only_invited` now expects success for the one phone of its three that never had a seat. The other two are as before.
- `a_ward_with_no_quorum_left_fails_its_guardians_wakes_only_for_30_days` wipes both relays, where one was down for good. Its restarts still must not prolong the loss.
- `nor_is_one_that_was_paused` lets the clock run past the deadline, where it told the relay of the pause.

**Cost.** Only the outcome of a wake changes, and saves go through as before.

- A phone that reaches only relays that are off the list fails each `sync`. That includes an app that has no operator key, and so never follows the list.
- With one relay down for good and no quorum left, each restart of the other fails wakes for another 30 days.
- A relay that gets a list after phones have filled it counts as lost until their next wake.
- A relay that goes back to 0.6.0 with a new data folder counts as wiped at its next upgrade.
- `Gap` has one more value within wire version 4. A relay has one more file, and keeps in memory each list that it has had since its start.

**Given up.** Making each change of the list a gap in all mailboxes: replacing a dead relay would fail all wakes until a quorum had woken.

## What no rule can cure

**A second outage** (second-restart-fails-sync). In one history the first relay restarts, nobody saves, and the second goes down. In another, phones that are online get a save acknowledged through the second during that
restart, which takes them a few round trips. The first relay and a sleeping device have received the same bytes in both, so the wake ends alike, and in the second it must fail. No restart is too short for that, and a clean stop changes
nothing. A cure needs relays that ask each other, or saves that wait for both. The first helps only if the second relay is still up by then, and the second stops all saves while one is down. The wrong answer is the worse bug.

**A first seat.** A phone that was seated in its sleep, and whose mailboxes were all wiped, hears what one hears whose inviter has never woken or is gone. Its status stays `Invited` until a member has given them the genesis.
The test is `known_issue_a_phone_that_was_seated_in_its_sleep_takes_wiped_relays_for_no_seat`.

## Left, by reading

- A guardian that reaches none of its ward's relays still takes its own app's relay as evidence, for itself alone. It cannot tell that from a token whose relays are gone for good.
- A list that shrinks to one relay lets that one close its own downtime.
- A relay that cannot write beside its key, or has never started with mailboxes, does not notice an earlier folder.
