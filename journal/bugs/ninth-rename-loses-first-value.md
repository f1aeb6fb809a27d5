# The ninth pending rename of one name lost the first value

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** After nine pending renames of one name, a save there ended the first value, which was the only acknowledged one.

**Cause.** A write kept eight spares, and dropped the oldest in silence.

**Fix.** By [the one rule](../one-rule-for-values.md), a write does not list what it leaves, so only a value that it descends from needs a spare. It has room for 64, and beyond that goes behind its own batches.

**Test.** `no_value_loses_its_name_however_many_renames_are_pending` and `a_save_that_cannot_spare_all_renamed_values_goes_behind_its_own_batches_or_is_refused`.

**Cost.** The 65th small value that waits under one name for a large batch waits with it. Another device's save is refused until then.
