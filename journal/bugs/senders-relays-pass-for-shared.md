# One member's own relays passed for the shared mailboxes

Cases: recovered-phone-cancels-at-wrong-relays, recovered-phone-vouches-by-wrong-relays and own-relay-runs-recovery-wait. Found by the tester of waits and cancels (a model). 0.6.0 has all three.

| How it showed | Cause | Fix | Test in `wakes/vouching.rs` |
| --- | --- | --- | --- |
| A phone recovered with the link of a guardian whose app has other relays. Its `sync` then succeeded with a cancel in no shared mailbox, and it vouched for wiped ones. | A record keeps only those of a token's relays that the phone does not list, and all of them counted as shared. Here they were the sender's own. | The record marks as fallbacks those that came behind the token's first two. They are dialled, are named last, and count only once all others have moved. | `the_relays_of_the_guardian_that_gave_a_link_do_not_become_the_shared_ones` |
| A recovery's wait ran out before any mailbox of the owner's had the request. | Any peer's answer began the wait, and so did a stance that had come through any relay. | `is_heard` needs a phone or a shared mailbox, or else 7 days from the first answer of another relay. A notice uses it too. | `a_recoverys_wait_begins_at_a_guardians_own_relay_only_after_a_week` |

**Argument (R12).** A guardian's yes only becomes final later than before, so agreement is untouched. The 7 days put off the start of the wait, and not its end, so a guardian that sleeps through them still waits in full.

**Cost.** Where all shared mailboxes are gone and no member listens, a recovery's wait and a notice begin up to 7 days later. A record grows by 2 bytes, and by 32 for each fallback.

## Relays that have left

Found by the same tester.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| retired-relays-fail-cancel | A token's relay was known to have moved only while it answered. Once it was stopped it was a shared mailbox again, and each `sync` with an open cancel failed. | It becomes a fallback when it says so. | `a_tokens_relay_that_has_said_moved_is_no_shared_one_once_it_is_stopped` |
| moved-journal-makes-own-relays-shared | With all named relays moved, the phone took its own list for the new one. | Only a phone that follows an operator does. | `a_phone_that_follows_no_operator_does_not_take_its_own_relays_for_the_new_ones` |
| moved-relay-old-address-takes-cancel, moved-relay-old-address-vouches | A link to a relay's old machine outlasted the list that gave it a new address. | Such a link ends, and the new address is dialled first. | `a_phone_leaves_its_link_to_a_relay_to_which_a_new_list_gives_another_address` |
| silent-link-vouches | A phone closed one mailbox's gap with an answer that the other had given before it, on a link that was dead since. | News of a gap makes it ask the other mailboxes again. That costs one round trip in such a wake. | `an_answer_on_a_link_that_has_since_fallen_silent_closes_no_gap` |

A phone whose dial of the new address fails still tries the app's old one, since the signed list may be the wrong one. So the old machine must not go on under the same key.

## Open

**A save through a spare** (spare-save-passes-for-restart). Two mailboxes that were both down close each other's downtime, though phones may have used a spare meanwhile. Asking the spare first would cure that.
But a mailbox cannot tell that outage from two restarts on the same day, so after each rolling upgrade every phone would dial the one spare and upload its journals there. A question that gives nothing would still bring
all phones to one relay, whose `busy` would then fail every `sync`. This was worked out, and not built. The test is `known_issue_mailboxes_that_were_both_down_are_no_evidence_of_what_went_through_a_spare`.

**An app's new relays** (new-app-forgets-wards-relays). A record leaves out a token's relays that the phone lists, so nothing remembers them when the app's list changes. The phone cannot tell that from a change that all
members make, after which the old relays are stopped. If it kept them, no app without an operator could ever drop a relay: each wake would dial it, and each deletion and release would wait 7 more days for it. This was
worked out, and not built. The test is `known_issue_guardians_whose_app_gets_other_relays_keep_those_of_their_ward`.
