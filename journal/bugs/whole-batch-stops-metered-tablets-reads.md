# A metered sleeper could read nothing, though no batch was parted

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** Every read answered `busy` until an unmetered wake.

**Cause.** A regression: any dropped fact just before a batch was taken for a part of it.

**Fix.** A batch's first write says that it is.

**Test.** `a_metered_sleeper_reads_unless_a_batch_lacks_one_of_its_own_writes`.

**Cost.** About 8 bytes for each batch.
