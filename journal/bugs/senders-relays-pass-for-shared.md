# One member's own relays passed for the shared mailboxes

Cases: recovered-phone-cancels-at-wrong-relays, recovered-phone-vouches-by-wrong-relays and own-relay-runs-recovery-wait. Found by the tester of waits and cancels (a model). 0.6.0 has all three.

| How it showed | Cause | Fix | Test in `wakes/vouching.rs` |
| --- | --- | --- | --- |
| A phone recovered with the link of a guardian whose app has other relays. Its `sync` then succeeded with a cancel in no shared mailbox, and it vouched for wiped ones. | A record keeps only those of a token's relays that the phone does not list, and all of them counted as shared. Here they were the sender's own. | The record marks as fallbacks those that came behind the token's first two. They are dialled, are named last, and count only once all others have moved. | `the_relays_of_the_guardian_that_gave_a_link_do_not_become_the_shared_ones` |
| A recovery's wait ran out before any mailbox of the owner's had the request. | Any peer's answer began the wait, and so did a stance that had come through any relay. | `is_heard` needs a phone or a shared mailbox, or else 7 days from the first answer of another relay. A notice uses it too. | `a_recoverys_wait_begins_at_a_guardians_own_relay_only_after_a_week` |

**Argument (R12).** A guardian's yes only becomes final later than before, so agreement is untouched. The 7 days put off the start of the wait, and not its end, so a guardian that sleeps through them still waits in full.

**Cost.** Where all shared mailboxes are gone and no member listens, a recovery's wait and a notice begin up to 7 days later. A record grows by 4 bytes, and by 32 for each relay that it marks.

## Relays that have left

Found by the same tester.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| retired-relays-fail-cancel | A token's relay was known to have moved only while it answered. Once it was stopped it was a shared mailbox again, and each `sync` with an open cancel failed. | It becomes a fallback when the phone's own operator takes it off the list. | `a_tokens_relay_that_the_phones_operator_has_retired_is_no_shared_one` |
| moved-journal-makes-own-relays-shared | With all named relays moved, the phone took its own list for the new one. | It does so only if they are relays of its own list or app. | `a_phone_does_not_take_its_own_relays_for_the_new_ones_of_a_list_that_it_does_not_follow` |
| moved-relay-old-address-takes-cancel, moved-relay-old-address-vouches | A link to a relay's old machine outlasted the list that gave it a new address. | Such a link ends, and the new address is dialled first. | `a_phone_leaves_its_link_to_a_relay_to_which_a_new_list_gives_another_address` |
| silent-link-vouches | A phone closed one mailbox's gap with an answer that the other had given before it, on a link that was dead since. | News of a gap makes it ask the other mailboxes again. That costs one round trip in such a wake. | `an_answer_on_a_link_that_has_since_fallen_silent_closes_no_gap` |

A phone whose dial of the new address fails still tries the app's old one, since the signed list may be the wrong one. So the old machine must not go on under the same key.

## What the first fixes got wrong

Found by two testers of those fixes (models).

| Case | Mistake | Now |
| --- | --- | --- |
| moved-back-relays-stay-fallbacks, moved-back-relays-vouch, live-mailboxes-become-fallbacks | A relay became a fallback for good when it said `Moved`. A phone of another operator then lost a cancel, and one that slept never heard it. | Only the phone's own list retires a relay. |
| half-shared-list-runs-recovery-wait | Any mailbox that the members possibly use began the wait. | Only one that they surely use does (`nor_does_it_begin_there_if_that_guardian_has_one_of_the_owners_relays_too`). |
| old-outage-uses-up-patience | The 7 days could begin before the request. | They begin again with each request and each notice. |
| retired-shared-relays-lose-cancel | The second fix retired a relay for good on the word of the phone's own list, though the other members may follow another. | That ends when the relay answers without `Moved`. |
| one-relay-delays-recovery | The second fix let a shared relay that the guardian lists too begin no wait. | The record keeps which listed relays a token named first. |
| started-relay-forgets-time-off-list | A relay noticed a skipped version of the list only across a stop. | Any skipped version counts as time off the list (`so_does_one_that_it_skips_after_it_has_started`). |

A phone that sleeps through every list that has a token's relays keeps them as the shared ones. Its `sync` then fails while it has an open cancel, until the guardians have committed that.

## Open

**A save through a spare** (spare-save-passes-for-restart). Two mailboxes that were both down close each other's downtime, though phones may have used a spare meanwhile. Asking the spare first would cure that.
But a mailbox cannot tell that outage from two restarts on the same day, so after each rolling upgrade every phone would dial the one spare and upload its journals there. A question that gives nothing would still bring
all phones to one relay, whose `busy` would then fail every `sync`. This was worked out, and not built. It was [cured later](restart-hides-save-through-spare.md). The test is `mailboxes_that_were_both_down_are_no_evidence_of_what_went_through_a_spare`.

**An app's new relays** (new-app-forgets-wards-relays) is [cured](../a-wards-mailboxes.md).
