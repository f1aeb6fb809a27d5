# A mailbox that started again over 64 times dropped pending saves

**Found by** the fixer of [the second start](second-start-drops-confirmed-save.md) (a model), by reading.

**How it showed.** Only in the test below: a confirmed save that waited for a refill was gone after the 65th start.

**Cause.** The bound on tails was kept by dropping the oldest.

**Fix.** The oldest tail's runs move into the next one, a step at a time. With no bound, each upload would look through ever more tails.

**Tests.** `no_number_of_starts_within_one_refill_drops_a_pending_save` and `tails_that_are_joined_keep_their_branches_apart`.

**Cost.** Each start after the 64th writes the oldest waiting rows again.
