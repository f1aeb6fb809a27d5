# A third of the quota in doubt keeps a deleted PIN showing

**Found by** the tester of successors (a model). A regression of [an earlier fix](half-full-successor-answers-replaced-value.md). 0.8.0 passes.

**Promise.** R20: the copy of a deleted value stays only if the values in doubt could not all be kept.

**How it showed.** The tablet deletes a film of 35% and then a pin. The film is set aside. The pin still shows after `succeed` and `abandon --former`, though `orphans --keep` fits.

**Cause.** For a deleted key, the values in doubt counted twice, to leave room for the values that came later in the pass.

**Fix.** They count once, now that [taking back comes last](taking-back-crowds-out-new-value.md).

**Test.** `small_copies_are_taken_back_however_much_is_in_doubt`.
