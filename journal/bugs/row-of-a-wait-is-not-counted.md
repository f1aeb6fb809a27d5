# The row of a recovery's wait is not counted

**Found by** `they_count_what_their_rows_take`, once it had a fixture that 0.9.0 wrote.

**How it showed.** The guardian counted 141,012 bytes, and its rows took 141,118.

**Cause.** `Growth::share` in `rows.rs` lists the tables that count, and `StanceHolders` is not among them. Its row took the 106 bytes.
The first guess, a write after the last tally, was wrong.

**Open.** Listing the table is not enough: a store of 0.9.0 must also be counted afresh, or deleting that row would leave its count too low.
That belongs in the next upgrade of the rows. A `match` over all tables, in place of the list, would keep a new table from being forgotten.
