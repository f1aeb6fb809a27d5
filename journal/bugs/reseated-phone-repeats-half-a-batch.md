# A new seat repeated half of a batch

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A tablet saved `cash` and `bank` in one batch, and another device saved `cash`. The tablet's new seat repeated `bank` alone, and that was acknowledged.

**Cause.** A put that could not be repeated held back only the batch's deletes.

**Fix.** By [the ties](../carrying-writes-over.md), a word whose batch has a key that cannot be repeated stays an orphan.

**Test.** `a_new_seat_leaves_all_of_a_batch_if_another_device_has_written_a_part` and `a_new_seat_repeats_more_tied_keys_than_a_batch_holds_behind_their_index`.

**Cost.** The owner must keep such a batch herself.
