# Taking a copy back crowds out a new value

**Found by** the tester of successors (a model). A regression of [an earlier fix](half-full-successor-answers-replaced-value.md). 0.8.0 passes.

**Promise.** R20: a successor gets every value that its devices hold. It brings back taking-back-copies-fills-successor.

**How it showed.** The successor has a film of 31% of the quota. The tablet deletes it and saves another of 41%. `succeed` doubles the first to 62%, and exits with 6. `orphans --discard` frees nothing before a compaction.

**Cause.** The count of the room left out the values that the pass had yet to copy.

**Fix.** Keys with a copy to take back wait for a last stage of the pass. There, replaced keys come before deleted ones.

**Test.** `taking_back_a_copy_leaves_room_for_the_new_values`.

**Cost.** A pass that stops as `full` has not reached those keys. The deleted film [goes on showing](large-copy-is-not-taken-back.md).
