# A wiped mailbox's refill ended too early

Cases: wiped-device-ends-refill, replaced-phone-ends-refill and founder-hides-wipe, and three leads. Found by the tester of wakes and relays (a model), in the fix of
[empty-mailbox-counts-as-proof.md](empty-mailbox-counts-as-proof.md). Each time, `sync` said "caught up" without an acknowledged save.

The rule: a witness speaks only for what it can know, and only for the time up to its word.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The phone that a recovery had replaced ended a refill for everyone. | "All devices" were those of the mailbox's stale roster, and a recovery needs none of them. | Their word counts only for themselves (`HasAllDevices`). Others wait for a quorum of guardians, and such a mailbox vouches for no other. |
| An only device that had lost its data folder ended it. | It was asked only for what it had shown as settled. | It is no witness while it lacks a save of its own. |
| A founder that had slept since its first wake began none. | The journal counted as new until the founder had seen a quorum's key shares. | It is new only while the founder stays online after first giving the genesis, and once for each peer. A row that `found` writes says so, and a lost or old data folder means "not new". A relay that refuses it for want of a pass does not count. |
| A mailbox that missed more facts during a refill kept its witnesses. | `begin` did nothing if one was under way. | It starts again. |
| A relay's clock that jumped 30 days ahead ended it. | It counted wall time. | It counts steady time, as phones do. |
| A phone that stays online let a crawling link have the path only in its first wake. | `begin_wake` kept that state. | It drops it. |

**Tests.** `tests/node/wakes/refills.rs` has one for each of the first five, and `in_each_wake_one_crawling_link_gives_way_to_the_other` is the last.

**Checks that changed.** Two tests in `refills.rs` expect `Refilling` in more wakes than before, and still end with the acknowledged value: `a_wiped_mailbox_is_no_evidence_until_a_quorum_has_filled_it`, and
`all_devices_together_can_fill_it_for_themselves`. The test of the 30 days now also reboots the relay.
Two tests in `sockets/passes.rs` took every wake after a wipe to succeed. They now first expect `Refilling` from exactly two guardians, and then go on as before.

**Cost.** If all mailboxes in reach were wiped, guardians' `sync` exits with 5 until a quorum of them has woken, even if the owner has. Members that woke before the best-informed one must wake again.
A founding whose first upload is cut off is treated as a refill. `Refilling` has a third value within wire version 4, and a phone has one more row between `found` and its first wake.

**Given up.** Keeping a witness unless the missed facts refute it: the mailbox cannot tell whether they were acknowledged before or after its word. Marking the journal as old only once a mailbox has confirmed
the genesis: a kill before that answer would bring the bug back.

[mailbox-is-not-current.md](mailbox-is-not-current.md) has the cases that this left, and the rule that replaced the word of devices.
