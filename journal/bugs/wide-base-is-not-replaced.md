# A base that fits nowhere was not replaced if the closings named over 1,408 heads

Known bug K49, found by reading.

**How it showed.** The recovery stood still until `abandon`, as in [base-fits-nowhere.md](base-fits-nowhere.md).

**Cause.** The replacement always carried every guardian's closing, and was given up if those might not fit in a run.

**Fix.** It then carries just a quorum of the closings whose facts the full peer holds, as a first base does. That always fits.

**Test.** `a_base_that_fits_nowhere_has_a_replacement_however_many_heads_the_closings_name`. **Cost.** None.
