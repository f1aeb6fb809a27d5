# A sleeper showed half of a batch of deletes

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** One of two deletes came without its body, and that key still showed.

**Cause.** A batch of mere deletes said nothing of its bounds.

**Fix.** Its writes have a count too.

**Test.** `a_metered_sleeper_reads_unless_a_batch_lacks_one_of_its_own_writes`.

**Cost.** About 7 bytes for each such delete.
