# A page of zeros reset a cell's count of bytes, or dropped records and listed names

**Found by** reading [the first cure for such pages](zeroed-page-loses-confirmed-upload.md) (a model).

**How it showed.** With zeros in `writers`, the cell counted as empty, so it could pass `total_bytes_max`. In `records`, `admitted`, `lifted` or `imported`, the rows were absent with no error.

**Cause.** Those tables were not on the roll.

**Fix.** They are now, and the last four are mended from a standby. Sums can be worked out again, so a relay that misses a row of `writers` counts the heads, and the cell goes on meanwhile.

**Test.** `a_page_of_zeros_costs_no_record_no_listed_name_and_no_count`.

**Cost.** One small row for each such row. The migration takes up to 250,000 rows each of `records` and `admitted`. A relay whose own row of `writers` is lost still renews the cell.
