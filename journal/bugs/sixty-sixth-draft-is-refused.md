# After 65 pending batches that had deleted one key, no note could be saved there

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** A metered phone was told to sync, which did not help.

**Cause.** A regression: a write that needed more than 64 spares was refused.

**Fix.** It goes in the bulk lane, behind its device's own batches.

**Test.** `a_save_that_cannot_spare_all_renamed_values_goes_behind_its_own_batches_or_is_refused`.

**Cost.** Such a note has no second copy. Another device that holds all 65 is still refused.
