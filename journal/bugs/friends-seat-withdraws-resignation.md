# Accepting a friend's seat withdrew a resignation as guardian

Case friends-seat-withdraws-resignation, found by the tester of clients (a model).

**How it showed.** A guardian resigned, and agreed to stay as a friend. The owner's `margin` was whole again, and a newcomer who had done the same was seated as a guardian.

**Cause.** Any acceptance cleared the notice.

**Fix.** Only a guardian's invitation does. A friend's turns it into a notice that ends no friend's seat, and keeps the data.

**Given up.** Leaving the notice as it is: the phone would leave as soon as it had the friend's seat, or drop that seat's key.

**Test.** `a_friends_seat_takes_back_no_resignation_as_a_guardian`.

**Cost.** One more kind of notice in the vault.
