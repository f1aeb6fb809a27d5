# The row of a recovery's wait is not counted

**Found by** `they_count_what_their_rows_take`, once it had a fixture that 0.9.0 wrote.

**How it showed.** The guardian counted 141,012 bytes, and its rows took 141,118.

**Cause.** `Growth::share` in `rows.rs` lists the tables that count, and `StanceHolders` is not among them. Its row took the 106 bytes.
The first guess, a write after the last tally, was wrong.

**Fix.** The table counts now. Counting a store of 0.9.0 afresh would read all its facts, but that release's row has a key of its own and is never read. So the first opening of its vault deletes the row, uncounted,
in whatever commit comes next. Asking for a commit would stop reads on a full disk. The test is `the_row_that_0_9_0_did_not_count_goes_with_the_first_commit`.

**The same elsewhere.** `Orphaned`, `Stripped` and `Words` are not in the list either. The first and the last take a few bytes for each branch or guardian. Relays of 0.9.0 have rows of the first two, and no step that could count them once.
