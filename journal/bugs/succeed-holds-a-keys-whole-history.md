# `succeed` held a key's whole history in memory

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** With 500,000 saves of one key, `succeed` and the next `status` took 171 MiB, against 23 with 5,000.

**Cause.** The verdict on a key kept each of its writes, at about 300 bytes.

**Fix.** It reads the history in pages, and keeps the last writes, those that vacate the key, and a name of each other.

**Test.** `a_pass_holds_little_more_than_a_name_of_each_replaced_save`.

**Cost.** Memory still grows by some copies of 8 bytes for each replaced save, which the pass's lists must have. A key with orphans is read more than once.
