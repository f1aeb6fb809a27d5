# `devices remove` refused an unheard device, and did not say what else it ends

**Cases:** L11. **Found by** reading, and by the tester of seats (a model).

**How it showed.** A device that had slept through an `add` answered `not_found` for the new device's whole id, though the library takes it. And a
removal ends the seats that the phone holds as a guardian, which nothing told the owner.

**Cause.** The program looked the id up in its own roster first. The second is by design: the phone may be stolen, and its yes must stop counting.

**Fix.** A whole id goes to the library, which checks it once it has fetched. The command, its help and the library's documentation say that the
seats end, and point to `kinfold wards`. The wards' owners already see the seat as `revoked`.

**Test.** `people::a_device_that_this_one_has_not_heard_of_is_removed_by_its_id_and_its_wards_are_mentioned`.

**Cost.** A wrong whole id is refused after the next fetch, and not at once.
