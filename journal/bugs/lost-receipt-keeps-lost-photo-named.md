# One receipt of a guardian that has lost its folder keeps a lost photo named for good

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/lost-receipt-keeps-lost-photo-named.sh`.

**Promise.** P17, and 712202da's invariant ("fails no wake for good"). Three faults.

**Trigger.** One guardian gives a receipt for a pending photo. Its objects are lost, and so are the data folders of the author and of that guardian.

**Expected.** The mailbox sets it aside. **Came.** Every member's `sync` exits with 5 (`missing`), still on day 41. g5 stays `catching_up`, and the owner sees `data_lost`. Notes are still acknowledged by the others. If g5 is dead, the syncs fail in the same way until it is replaced.

**Cause.** relay/objects/unheld.rs `vouched` counts `root.covers`, although that guardian has asked without the facts and says `Behind`.

**Repeats.** 3 of 3. In the control g5 loses its folder without having seen the photo.

**Cure to try.** Setting aside drops nothing, so count no receipt of a guardian that is `Behind` and needs those heads.
