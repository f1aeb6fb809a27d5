# Another device's pending batches took much room in a successor

**Found by** the tester of the carry-over (a model). It was a regression.

**How it showed.** 1,024 small values in batches of 256 took 2.8 MB.

**Cause.** Each orphan stored a digest of every other key that it needs.

**Fix.** A list of over 16 keys is saved once, under its hash, and the orphans name it. A survey deletes the lists once no orphan is left.

Having each orphan name only the next was rejected, since discarding one would cut the batch in two.

**Tests.** `the_orphans_of_a_wide_batch_take_little_room_and_are_kept_together`, and the case of this name.

**Cost.** A list stays, with 8 bytes a key, for as long as any orphan does.
