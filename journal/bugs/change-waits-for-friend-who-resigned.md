# A change waited for a friend who had resigned and left

Case change-waits-for-friend-who-resigned, found by the tester of clients (a model).

**How it showed.** A friend accepted a guardian's seat, and resigned before it had confirmed the change. It left at once, and the change and all later operations waited.

**Cause.** A friend that had signed nothing took itself for free. That is safe, but only its word refuses the change before the time-out.

**Fix.** Like any other newcomer, it stays until it sees a commit from after its invitation, and no open change would seat it.

**Test.** `a_friend_that_resigns_still_refuses_the_guardians_seat_that_it_had_accepted`.

**Cost.** If the owner never uses the acceptance, it keeps its copy until her next commit, or until `resign --drop`.
