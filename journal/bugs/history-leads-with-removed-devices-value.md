# The history put a removed device's values before the current one

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** `export --history` wrote a thief's value at the key's path.

**Cause.** The history ranked the newest writes by itself, orphans included.

**Fix.** It begins with the values that a read shows.

**Test.** `the_history_begins_with_what_shows`.

**Cost.** None.
