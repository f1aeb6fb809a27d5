# No put counted if objects were slow to begin

**Found by** the tester of clients (a model).

**How it showed.** With objects that began after 3.5 s, one photo left 15 copies in 90 s.

**Cause.** A new object is read back. That had 3 s unless its path was late before, and each try has a new path.

**Fix.** The read back has 15 s, and its lateness does not put the bucket down. So a failed object is also deleted.

**Test.** `a_put_counts_though_its_object_is_slow_to_begin`.

**Cost.** A put to a bucket that hangs fails 12 s later.
