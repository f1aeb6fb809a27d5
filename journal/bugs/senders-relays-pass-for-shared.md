# One member's own relays passed for the shared mailboxes

Cases: recovered-phone-cancels-at-wrong-relays, recovered-phone-vouches-by-wrong-relays and own-relay-runs-recovery-wait. Found by the tester of waits and cancels (a model). 0.6.0 has all three.

| How it showed | Cause | Fix | Test in `wakes/vouching.rs` |
| --- | --- | --- | --- |
| A phone recovered with the link of a guardian whose app has other relays. Its `sync` then succeeded with a cancel in no shared mailbox, and it vouched for wiped ones. | A record keeps only those of a token's relays that the phone does not list, and all of them counted as shared. Here they were the sender's own. | The record marks as fallbacks those that came behind the token's first two. They are dialled, are named last, and count only once all others have moved. | `the_relays_of_the_guardian_that_gave_a_link_do_not_become_the_shared_ones` |
| A recovery's wait ran out before any mailbox of the owner's had the request. | Any peer's answer began the wait, and so did a stance that had come through any relay. | `is_heard` needs a phone or a shared mailbox, or else 7 days from the first answer of another relay. A notice uses it too. | `a_recoverys_wait_begins_at_a_guardians_own_relay_only_after_a_week` |

**Argument (R12).** A guardian's yes only becomes final later than before, so agreement is untouched. The 7 days put off the start of the wait, and not its end, so a guardian that sleeps through them still waits in full.

**Cost.** Where all shared mailboxes are gone and no member listens, a recovery's wait and a notice begin up to 7 days later. A record grows by 2 bytes, and by 32 for each fallback.
