# A metered guardian held up a recovery, and jammed a small relay

Cases: metered-wiped-guardian-holds-recovery and metered-guardian-jams-refill. Found by the testers of earlier leads, and of relays and full journals (models).

**How it showed.** A recovery with three live guardians did not end while one of them had lost its data folder and had only a metered link. On a relay with less
room than the journal, such a guardian stopped a recovery that did not even need it, and other users' saves were answered `full`.

**Cause.** A guardian signs nothing until it holds all that it has vouched for (R14), and one that was behind asked for no chunks on a metered link. A relay
waited for every member that had asked in 7 days, also for chunks that the member had said it did not want. That held for any metered guardian, wiped or not.

**Fix.** A guardian that is behind fetches its copy on a metered link too once an agreement may wait for it: it has said yes to a recovery, a proposal is open, the epoch
has too few key shares, or the closings before a removal or a deal may fall short. A relay that is nearly full counts a member as holding what that member will
not fetch, as far as a quorum holds it, and does not start again for it. While a recovery has a yes, or has won and has no base yet, a metered phone also gives the settled
chunks and those that closings name. Before, a recovery through empty relays waited for a guardian's Wi-Fi.

**Tests.** `a_metered_guardian_fetches_its_lost_copy_for_a_recovery_that_needs_it` and its twin for a rotation, `metered_guardians_fill_empty_mailboxes_for_a_recovery`,
`a_metered_guardian_does_not_stop_the_forgetting_and_gets_the_photos_later`, and `a_metered_guardian_that_has_lost_its_copy_does_not_stop_a_recovery`.
`a_relay_with_no_room_for_the_end_drops_the_data_too` used this very bug to keep a photo on its relay. Its friend now has no room for the photo, and it asserts the same.

**Cost.** Such a guardian downloads the whole journal on a metered link, also when three others would have finished the agreement without it. During a recovery
it may upload the journal to a mailbox that lacks it. When a metered member
gets an unmetered link, a relay that has let its chunks go must be refilled.

**Given up.** Deciding by what peers offer in this wake, as a guardian that is not behind does. Each wake then asked first for no chunks and then for all, so a small relay
forgot and started again for ever. Fetching for a pending save: nearly every wake sees one, so the guardian would never wait for an unmetered link at all.
