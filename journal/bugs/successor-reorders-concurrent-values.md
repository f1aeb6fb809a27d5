# A successor reordered a key's concurrent values

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** With three values, the second and third swapped for four keys in ten.

**Cause.** Only the preferred copy was given more ancestors than the others. Their order followed from their logs' lengths and hashes.

**Fix.** Each copy follows all that the later ones follow, and one more fact of its own log. An empty log first gets a delete of an unused key for that.

**Cost.** A few parents for each such copy. A small value waits for the chunks of a large one that comes after it.

**Tests.** `concurrent_values_keep_their_order_and_those_past_eight_become_orphans`. The simulator's `successor` checker now compares the whole order.
