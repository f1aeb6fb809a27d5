# A twin that has lagged keeps large values in its store

**Found by** the tester of cells (a model).

**How it showed.** After a short freeze a twin held 0.5 MB for good, and the others under 0.1 MB.

**Cause.** One page of a pull brought places, and then a run with its bodies. The mailbox marked all its chunks as sent to the bucket, that run's too.

**Fix.** The mark moves only if no chunk among the goods has its body. A mark that is wrong already stays until the mailbox's rows are next rewritten.

**Tests.** `a_twin_hauls_the_bodies_that_came_in_one_page_with_places`, and the case `lagging-twin-never-hauls-values`.

**Cost.** None.
