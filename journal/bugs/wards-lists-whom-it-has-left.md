# wards-lists-whom-it-has-left

**Promise.** `wards` lists whom to ask for a new seat after a lost phone (guardians.md). Minor.

**Trigger.** Bob recovers, Cy seats his new phone, and later he resigns and is replaced.

**Expected.** Nobody, as in 0.8.0. **Came.** "You were cy's guardian: run `kinfold accept`".

**Cause.** `lacks_seat_for` (node/duties.rs:311) is true for any record that `has_left`, even if it left after the lost phone's note was made good.

**Repeats.** Each run. The control leaves out the resignation.

**Cure to try.** List a left record only if it left before the note's invitation (compare the chain), or end the note once this phone is seated.

Found by the tester of people and their phones (a model).

**Fix.** A phone that has left a journal does not list it if its own commits show that the noted seat has come and gone.

**Tests.** `a_removed_phones_ward_is_not_listed_on_a_phone_that_has_taken_its_place_and_left`.

**Cost.** None. The ward is still listed if the lost phone had its seat there when this one left.
