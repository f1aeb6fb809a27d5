# `succeed` took minutes for another device's pending batches

**Found by** the tester of the carry-over (a model), on the real programs. It was a regression.

**How it showed.** A tablet had 1,024 small values pending, in batches of 256. The founder's `succeed` took 22.8 s of CPU, and 2.8 MB in place of 0.5.

**Cause.** The search for each orphan's ties read all the writes of its batch again. Each orphan then stores a digest of every other key of that batch.

**Fix.** A pass searches once for each batch, and the same run takes 0.5 s. The time has no test.

**Cost.** The pass holds 8 bytes for each key of such a batch, and reads each such key's history once more.

**Left.** The room took [another fix](succeed-takes-much-room-for-pending-batches.md).
An orphan whose key is vacated still has a search of its own, so wide batches of renames stay slow.
