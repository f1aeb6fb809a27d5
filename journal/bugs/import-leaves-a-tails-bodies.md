# An import amid a refill lost the large values that waited

**Found by** the fixer of [the lost object that nobody holds](lost-object-nobody-holds.md) (a model), by reading what else touches a tail.

**How it showed.** A relay with a bucket had confirmed a pending value, and then started again for a member. It was imported during that refill, with no complaint. The value never reached the guardians.

**Cause.** An import reads the old bucket's bodies back into the rows. It went by the journal's positions, which the rows of a tail do not have.

**Fix.** It also puts them back into the tails.

**Test.** `an_import_amid_a_refill_takes_the_bodies_of_the_values_that_wait`.

**Cost.** Those bodies lie in the service's store until the refill ends.
