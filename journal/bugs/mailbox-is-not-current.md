# A phone took a mailbox's word that there was no more

Cases: replaced-guardians-end-refill, accepted-again-says-caught-up, replaced-phone-trusts-own-refill, relay-that-was-down-looks-current and put-back-relays-look-current. Found by the testers of wakes and relays,
and of small relays and refills (models). Each time, `sync` said "caught up" without an acknowledged save or a commit. [refill-ends-too-early.md](refill-ends-too-early.md) had cured such cases one by one.

## The rule

A mailbox is **current** while it has no **gap**: a time in which it may have lost or missed something. Only a current mailbox is evidence, whether it answers a phone or denies it.
`node/sync/refill.rs` says who closes a gap, and `relay/refill.rs` keeps the gaps.

Say that a quorum W of the guardians of the mailbox's last epoch E have each given it all that they hold, after the gap.

- A commit that ends E needs the closings of a quorum, which meets W. No witness had closed E, so there was no such commit.
- A fact that was acknowledged since the last deal is held by a quorum of the same guardians, which meets W. No witness was behind.
- A fact that was acknowledged before that deal is held by each guardian that has taken it over (R10), as each witness had.

No rule of R1 to R19 changes. [wrong-relays-vouch.md](wrong-relays-vouch.md) has what this fix broke or missed.

| How it showed | Cause | Fix | Test in `wakes/refills.rs` |
| --- | --- | --- | --- |
| Guardians that had slept through a guardian change ended a refill. | One of them had closed the epoch, and had not heard of the commit. | It is no witness. Nor is one that has not taken over, and a word counts only under the deal that it was given for. | `a_guardian_that_has_closed_its_epoch_is_no_witness`, `a_guardian_that_has_not_taken_over_is_no_witness` |
| A replaced phone filled wiped relays, and believed them. | All devices together ended a refill for themselves. | Devices close no gap. | `a_device_that_a_recovery_has_replaced_ends_no_refill` |
| A seated phone with a second acceptance and no data folder took an empty relay's `Denied` for having no seat. | An empty relay denies everyone. | A denial counts only from a current mailbox with each commit that the phone has held or was invited after. | `an_empty_mailbox_cannot_tell_a_phone_that_it_is_only_invited` |
| A relay that was down during a save looked current while the other was down. | A restart left no trace. | Each start, and each pause of over a second or two, is a gap in every mailbox. Since nothing was lost, all of a journal's mailboxes together close it. So the restart of an only relay, or of both, fails no wake. | `a_relay_that_was_down_is_no_evidence_by_itself_until_a_quorum_has_filled_it`, and those after it |
| Relays that were put back from a backup looked current. | The same. | `mailboxes/origin` notices a copy as the vault does. Each mailbox then counts as lost. | `a_relay_tells_a_restart_from_a_folder_that_was_put_back`, in `sockets/relays.rs` |
| The reverse: a new journal counted as lost, so `a_journal_stores_nothing_until_it_has_the_operators_pass` failed in one run of three under load. | A wake that began while a wrong pass was being refused gave the genesis again, with `Outdated`. The relay kept that for the genesis that it later took. | It ignores `Outdated` while it lacks a pass. | `a_journal_is_still_new_if_a_wake_began_while_its_pass_was_being_refused`, in `wakes/passes.rs` |

**Checks that changed.** `all_devices_together_can_fill_it_for_themselves` asserted the second bug, and now asserts the opposite. Three tests in `sockets/passes.rs` took an only device's wake to succeed on a wiped or new relay.
They now expect exactly `Refilling` there, and go on as before. One also checks that the new relay holds the journal.
In the fleet's `people_can_say_no_and_change_roles`, none of the six seeds reached a revocation any more. It runs the same six, and then further ones until one does. Each must pass.

**Cost.** Only the outcome of a wake changes. Saves, votes and recoveries go through a mailbox that is not current.

- If all mailboxes were wiped, put back or banned, the owner's `sync` exits with 5 until a quorum of guardians has woken.
- So does any member's, if one relay has restarted and the other is down or wiped, and no member has reached both in between. Wait a day between two relays' outages.
- Each mailbox has one more row, which is written at its first use after each start. That wake takes one more round trip.
- A data folder that is moved to another disk counts as put back. One wake with the other mailbox mends that.
- `Refilling` and `Filled` change within wire version 4. A relay has one more file.

**Given up.** Making each start a loss: the restart of an only relay would fail all wakes until three guardians had woken. Asking for all mailboxes: one relay that is down would fail every wake.

## What no rule can cure

A relay that was **cut off** by the network, or paused for a moment, sees what an idle one sees. Relays that are put back with their **whole disks** see an ordinary restart, and so do ones whose unchanged
`origin` file is left in place. So do relays that were all down while phones synced with each other directly.

Take two histories. In the first, the second relay fails, and nobody saves. In the second, the first relay is cut off, a save is acknowledged through the second, and then the cut heals and the second fails.
The first relay and a sleeping device have received the same bytes in both, so the device's wake ends alike. Failing it in the first history breaks the promise that one mailbox is enough. Fresh words from a quorum of
guardians would tell the two apart, but no wake can wait for phones that are online for 20 minutes a day, at other times. The same holds for whole disks, with a restart in place of the first history.
The tests are `known_issue_a_relay_that_was_cut_off_is_no_evidence` and `known_issue_relays_that_are_put_back_with_their_whole_disks_are_no_evidence`.

## The look-up's cures, tried on `sync` (K4)

[Three rules](../guardians-vouch.md) cured this for look-ups. Each was also built for `sync`, by itself, and run against the cases that have to pass. None was kept.

| Rule | It cured | It broke |
| --- | --- | --- |
| Read all: each mailbox of the home must have shown all that it holds. | The relay that was cut off | `k20-slow-relay-holds-sync`, in which one good mailbox must be enough |
| Only a quorum of guardians makes up for a start. | The whole disks that are put back | `failed-open-counts-as-wipe`, in which a `sync` must succeed after a restart |
| Store first: a receipt waits for a mailbox of the home. | It was meant for saves from phone to phone, which have no test. | The set-up of `direct-sync-never-ends`, which needs such a save to be acknowledged |

Those cases pass without the rules. The first two demand success in just the harmless history of each pair above. Only [the save through a spare](restart-hides-save-through-spare.md) could be cured.
