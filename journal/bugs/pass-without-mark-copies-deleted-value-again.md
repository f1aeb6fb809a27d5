# A pass that stops at the quota leaves copies with no mark, so a deleted value comes back

**Promise.** P199, P20

**Trigger.** The pass of b copies a secret, and stops at a video that does not fit. The owner deletes the secret and a film, and compacts to make room. b loses its data folder and fetches it again. `succeed` runs on b.

**Expected, and what came.** Only the video is copied. Instead the deleted secret shows again, on a too.

**Cause.** `node/owner/copying.rs:248` knows earlier copies only from the index. rule_out_twins lets a compaction drop copies that no mark covers.

**Repeats.** 2 of 2. The control passes. With KEEP=1 (no lost folder) it passes, but `succeed` then needs `--partial`, because it lacks a former save (probably the film of a, which the mark of a names: review_former passes an empty Copied).

**Cure to try.** State NoMoreTwins only for copies whose originals a settled mark covers.

Found by the tester of successors (a model).

**Fix.** As for [its sibling](full-pass-brings-back-deleted-copies.md). [The design and its costs](../accounting-by-hash.md).

**Test.** `a_copy_from_a_pass_that_was_cut_short_stays_deleted_after_a_compaction`. The case is in tools/cases/succession/.
