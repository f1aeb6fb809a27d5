# A deleted value came back in a recovery after a batch of two values of one length

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A pending batch rewrote two pages of 200,000 bytes each. A later delete of one was acknowledged, and a recovery showed its old contents.

**Cause.** `apply` took any two large values of one length for the same one. So the old page seemed to have moved, and the delete spared it.

**Fix.** It compares digests of the contents, for large and small values alike. It reads only values whose length matches another put's.

**Tests.** `a_batch_moves_a_large_value_only_if_it_saves_the_same_contents`, and the case of this name.

**Cost.** Such a batch reads its old and new values once more.
