# A successor parted a batch if one of its keys had over eight values

**Found by** a developer (a model). It was a known issue.

**How it showed.** An album was acknowledged in a successor without the photo of its batch.

**Cause.** A successor keeps eight values of a key side by side. Only the copy of a single key knew how to set the rest aside, so the pass fell back on that.

**Fix.** The surplus is set aside as [a value in doubt](successor-parts-chain-of-renames.md) is, and all other values cross with their batches. The preferred value always stays, and then those of batches.

**Test.** `a_batch_is_copied_whole_though_one_of_its_keys_has_nine_values`, which was expected to fail.

**Cost.** The value that becomes an orphan need not be the last. If more than seven besides the preferred one are of batches, the rest of such a batch shows while that value is an orphan, as it did before.
