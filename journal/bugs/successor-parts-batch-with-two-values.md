# A successor parted a batch if one of its keys had two values

**Found by** a tester of batches (a model). It was a known issue.

**How it showed.** An album was acknowledged in a successor without the photo of its batch.

**Cause.** A run had one write for each key, and two values of a key must be in different logs. Their order came from their ancestors, which a batch decides.

**Fix.** The pass goes by [the ties](../carrying-writes-over.md) of values, not of keys, so each value crosses with its own batch. A copy of one among several values notes its turn, and readers order such copies by that.

**Test.** `a_batch_is_copied_whole_though_one_of_its_keys_has_two_values`, which was expected to fail, `concurrent_batches_are_each_copied_whole_and_keep_their_order` and `a_batch_follows_a_twin_of_another_devices_pending_copy`.

**Cost.** 8 bytes in such a copy. Phones of 1f96463d and earlier may show those values in another order. A twin takes the room of its value again.
