# One bad page on the primary blocked a journal, while all looked well

**Case:** bad-database-page-blocks-journal. **Found by** the tester of the service (a model). It was seen again before the fix.

**How it showed.** One bit flipped in the primary's file of `heads`. The journal heard `busy` for good, and neither `status` nor any alert said why.

**Cause.** PostgreSQL's own checksum fails before Kinfold's, and its error passed for a cell that is out of reach. A standby's errors were not even logged.

**Fix.** Each session notes errors of damage for its copy: codes `XX…`, `58030` and `58P01`. They are logged, counted and alerted on, and `status` shows failed checksums.
A relay then writes a damaged table of the primary anew from a standby. [Why so](../mending-a-cell.md).

**Test.** `a_table_that_is_damaged_on_the_primary_is_reported_and_mended_with_no_row_lost` flips bits in two tables and in the leaves' large values, zeroes an index and empties a file.

**Cost.** Nothing without damage. With it, the cell takes no writes while one table is copied, and the server ends that after 30 s.

**What stays.** A table of over 512 MiB, and the cell's own small tables, wait for the operator's switchover: `known_issue_a_large_table_that_is_damaged_on_the_primary_is_mended`.
No cure was built: the [options for any size](../mending-a-cell.md) need access to Patroni, or a second table in every query. Nothing is lost meanwhile.
A whole page of zeros is an empty page to PostgreSQL, and has [its own cure](zeroed-page-loses-confirmed-upload.md).

**The other reads.** Each read of the cells and the bucket was checked for errors that pass for an absence. An object now counts as absent only if it is so both before and after the marker is read.
The reads of heads, leaves, seats and phones' records all pass their errors on.
One is not fixed yet: a relay whose first read of a cell's lists fails serves it as if they were empty, until a later read works. It should open no mailbox meanwhile.
That was [fixed later](unread-bans-count-as-none.md). The test is `a_relay_that_has_never_read_a_cells_bans_does_not_take_them_for_none`.
