# A small edit has `succeed` refused

**Found by** the tester of successors (a model). A regression of [an earlier fix](half-full-successor-answers-replaced-value.md). 0.8.0 passes.

**Promise.** R20. The journal names as the cost only "a replaced value that is too large to hold three times".

**How it showed.** A film of 52% is in doubt, which cannot be kept in any case. The tablet edits a pin. `succeed`, also with --partial, exits with 4, and names one key at a time. Deleting the key does help.

**Cause.** No copy was taken back once the earlier values in doubt could not all be kept, however small it was.

**Fix.** A value that takes under a thousandth of the free room is always taken back.
Refusing only the value that makes the others stop fitting was weighed. One more save would then lift the limit, and a thief's deletes could [fill the successor](taking-back-copies-fills-successor.md).

**Test.** `small_copies_are_taken_back_however_much_is_in_doubt`.

**Cost.** Many thousands of small values can take the room that keeping them all would need.
