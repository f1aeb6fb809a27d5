# One lost object blocked a recovery for good

Found by the tester of the clients' record (a model). It breaks P4, P37 and P264, also in 0.8.0.

**How it showed.** One object held an acknowledged photo and a later, pending one. The phone was lost, and so was the object. A recovery with all five guardians never got the photo.

**Cause.** `Refill::ask` asked only a member that held the object's last position, in every fork of that log. Nobody did.

**Fix.** A member that holds the stretch's settled facts is asked for as much of it as it holds. The stretch is found by its hash, so other forks do not matter.
Asking for any part at all was tried first. The reader that had just fetched half of a rotten object then sent that half back.

**Tests.** `guardians_refill_their_part_of_an_object_that_ends_with_a_pending_photo`, and the case in tools/cases/buckets/. It costs nothing.
