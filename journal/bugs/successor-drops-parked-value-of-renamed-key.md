# A successor left out a parked value, if its key had once been renamed

**Found by** the hostile simulator (`renames` 99000024, 99000038 and 99000054), and then shown on the real program. b640c03e had caused it, and no release had it.

**How it showed.** Ann renames a key, saves it again, and an earlier pending save rots. After `succeed --partial` the key was empty or had an older value, with no orphan.

**Cause.** A pass lists each key with its parked values. A key of a batch is planned a second time, and that read left them out.

**Fix.** Both reads add them by one function.

**Tests.** `a_successor_has_the_parked_value_of_a_key_that_was_renamed`, and the case of this name.

**Cost.** One more read of a row for each such plan.
