# The fixture of 0.9.0, and the count of a guardian's bytes

`they_count_what_their_rows_take` makes the same exact comparison as before, on each fixture that it had.
The new fixture of 0.9.0 fails it, through [an open bug](../bugs/row-of-a-wait-is-not-counted.md).
So `known_issue_a_guardian_counts_the_row_of_a_recoverys_wait` makes the comparison on that one, and expects exactly 106 bytes too few.

**A second reading** found the comparison unchanged on the earlier fixtures. The expected message would also have matched 1,106 bytes, or 106 too many. It now matches only 106 too few.
