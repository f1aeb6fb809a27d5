# An old removal revoked a fresh seat, and a revoked seat was shown wrongly

Cases: new-seat-revoked-after-readding, second-acceptance-reuses-revoked-key, revoked-seat-says-active, revoked-seat-fails-every-sync. Found by
the testers of agreement and recovery, of the cluster under load, and of upgrades, restores and moves (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A phone was removed and added again, and the seat that it then accepted was revoked. | It wrote the seat's revocation before it had fetched, so under its removed seat, whose notes the other devices deliver. | A device writes notes only after a fetch. They could not have left before one. |
| The same, on a phone that knew of its removal. | A second acceptance used the waiting key again, whose revocation was out. | A removed phone always makes a new key, and so does one that has asked for a device's seat since. |
| A revoked guardian said `active` once it had accepted an invitation. | `phase` fell through to the revoked seat. | It says `invited`. |
| A phone with a revoked seat failed every `sync`. | It expected facts from mailboxes that rightly give it only commits. | It expects what a phone with no seat does. |

**Tests.** The last three in `tests/node/revocations.rs`.

**Cost.** None.

**What the fix broke.** A phone that was removed before its first fetch after `accept` had no note, and so did not revoke that seat when it heard
(unsynced-acceptance-survives-removal, found by the tester of seats, a model). `accept` now marks the seat as one to be noted
(`a_phone_that_is_removed_before_it_has_noted_a_seat_gives_that_up_when_it_hears`).

**With an unused acceptance from before** (removed-phone-revokes-fresh-seat, found by the tester of the core under load and faults, a model). The phone gave up its seats in a journal only once it held
that chain, and by then had a fresh key too. It now does so when it hears of its removal. Test: `a_seat_that_a_removed_phone_accepts_is_not_revoked_with_an_unused_one_from_before`.
