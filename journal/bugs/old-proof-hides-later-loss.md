# A report that 0.8.0 answered by a proof hides a later loss

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/old-proof-hides-later-loss.sh`.

**Promise.** P26, P44. What 025aac52 leaves of answered-report-hides-later-loss. Upgrade only, minor.

**Trigger.** Under 0.8.0, a guardian's backup from before the seat syncs once. The true phone then proves, and all is well. Everybody else upgrades. The guardian is really put back from that backup, with the new app. Relays, owner and restored phone all run this release.

**Expected.** `seat_lost`. **Came.** No trouble, and `margin: whole`.

**Cause.** sync/seatings.rs `found_again` is silent while `report_stands`, and a report of version 0 with no `Alive` "stands" although proofs have outweighed it for devices (`has_disowned`, `has_failed`). `seatings_of` hides the seat too, so the phone never hears of it.

**Repeats.** 2 of 2. The control passes, and so does `ALSO=g1` (the true phone wakes once upgraded).

**Cure to try.** Drop the `report_stands` condition in `found_again`: `unreported_version` alone says whether a new report would change anything.
