# A full journal refused a batch of deletes

**Found by** a tester of batches (a model).

**How it showed.** `apply` with nothing but deletes answered `full`, though each of them alone was taken.

**Cause.** Only a lone delete knew the way to the spare log.

**Fix.** That way takes several writes, as one run.

**Test.** `a_full_journal_takes_a_batch_of_deletes_whole`.

**Cost.** None. A lone delete of a key with about 200,000 pending saves is still refused, since its riders do not fit.
