# The test of a row that every copy has lost takes a cell for each size

`a_row_that_every_copy_has_lost_holds_up_its_journal_only_until_all_say_so` loses a row twice: in a small table, and in one that is too large to write anew.
On a busy machine it failed once, because the first read after the second loss succeeded.

The server's log shows two errors for the first row, and none for the second. Each error asks for a mending, and a relay rests between two for ten times as long as the first took.
So the first row's second mending was due just as the test lost the second row. It strikes off every row that all copies lack, which is right, but the test expects an error first.
This order is read from the log and the code, and was not reproduced.

Each size now has its own cell and relay. The steps, limits and assertions are the same.

**A second reading** found it as strict for each size. It no longer shows that one relay mends a second loss after a first.
