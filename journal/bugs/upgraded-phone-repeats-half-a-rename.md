# After an upgrade, each write of an earlier batch was a batch by itself

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A phone with a new seat repeated only the delete of a rename. A successor copied only the small value of a batch, in `upgraded-successor-parts-released-batch`.

**Cause.** A count of the writes left had taken the place of the batch's mark, and the released mark read as a count of one.

**Fix.** A write has the released mark again, and the count beside it. A batch without counts goes on for as long as the marked writes of its run look like those of one call.

**Test.** `a_batch_without_a_count_ends_with_the_marked_writes_of_its_call`, and both cases.

**Cost.** About 7 bytes for each write of a batch.
