# A damaged length of the store's log aborted the app

**Found by** the reviewer of the code (a model), by reading.

**How it showed.** With a length of a terabyte on `store-log`, `store-log-copy` or `store-header`, opening the store tried to allocate that much.

**Cause.** Buffers took their size from the file.

**Fix.** Those files are read only as far as they can be in use. Any other file that is too long for memory gives an error that names it.

**Test.** `a_length_of_a_terabyte_in_the_log_or_the_header_costs_nothing`.

**Cost.** None.
