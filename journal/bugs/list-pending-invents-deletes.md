# `list --pending` showed deletes that nobody had made

Found by the tester of apps (a model).

**How it showed.** In 15 of 1,465 listings beside a writer, a new, acknowledged key showed as a pending delete.

**Cause.** The command read the latest keys in one call and the settled ones in a later call. It took each key that only the second had for a delete.

**Fix.** One call on the node reads both views of a range of keys, and returns their difference (`control/pending.rs`).

**Elsewhere.** `get`, `export` and `history` go on from a save's hash, `--replaces` is checked again by the save, and `orphans --keep` reads and saves in one call. None of them infers anything from two reads.

**Tests.** `a_key_that_is_acknowledged_during_a_listing_is_no_pending_delete` saves before each of the command's calls. `pending_puts_and_deletes_are_each_listed_once_across_the_end_of_a_page` guards the paging.

**Cost.** None to a save.
