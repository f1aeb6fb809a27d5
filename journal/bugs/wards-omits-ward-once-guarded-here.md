# `wards` left out a person whom this phone had guarded before

Case wards-omits-ward-once-guarded-here, found by the tester of clients (a model).

**How it showed.** A guardian's seat went from a phone to the same person's tablet, which was then removed. `wards` on the phone was empty.

**Cause.** Any record of the journal counted as a seat, even a retired one.

**Fix.** A ward is left out only if it is deleted, or this phone awaits a seat or has one that is as good. So a leaver, a friend in place of a guardian, and a phone whose seats are lost list it too.

**Test.** `a_removed_phones_ward_is_listed_on_the_phone_that_it_had_replaced`.

**Cost.** A removed phone's ward is listed again once this phone has left it too.
