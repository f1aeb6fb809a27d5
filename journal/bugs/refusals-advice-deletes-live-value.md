# A refusal's advice deletes a live value

**Found by** the tester of successors (a model). A regression of [an earlier fix](half-full-successor-answers-replaced-value.md). 0.8.0 passes.

**Promise.** R20: a successor gets every value. Without room, the copy of a deleted value stays.

**How it showed.** A key has a text and a film of 35% side by side. The tablet deletes only its film. `succeed` exits with 4, says that the key was replaced, and advises to delete that value here. The command line can only delete the whole key. `succeed` then copies 0, `abandon --former` passes, and the text shows only in the history.

**Cause.** The pass took any value that the key showed for a new one, though it had nothing to copy. Its advice ignored the key's other values.

**Fix.** It is refused only if it has a value to copy. It then says to export all of the key's values before a delete.

**Test.** `a_pass_with_nothing_to_copy_is_not_refused_for_want_of_room`.
