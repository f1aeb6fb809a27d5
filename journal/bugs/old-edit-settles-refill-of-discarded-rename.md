# A move settled after its new name had been discarded

**Found by** a tester of the fixes to values (a model), on the real programs. `offline-discard-races-completed-swap` was found by reading.

**How it showed.** A removed tablet's pending batch saved a value under a new name, gave the old name another value, and saved an index. The owner discarded the new name. A laptop of 0.9.0 that had missed the removal edited the index.
The acknowledged value then had neither name, also in a recovery. The completion of a swap that 1f96463d wrote did the same, since its puts do not say that they vacate.

**Cause.** A discard ended one half of a move for good, and trusted that the other half would never settle. But an orphan can settle later.

**Fix.** A discard first saves the value again under its old name, and settles only behind that save. It finds old names by contents, among the other keys of the batch, and follows chains of moves.
The new save spares the orphans of the old name, so they stay the owner's to decide. If the old name has several values, or has been vacated for good already, the discard is a conflict.

That is now done [only while the move can settle](discard-of-new-name-undoes-edit-of-old.md).

A batch is now also completed if its rest has the last name of a value. A recovery lacked that value before.

| Other cures | Why not |
| --- | --- |
| Discard the old name's orphans too | It ends values that the owner has not chosen, and a damaged phone's have no history. |
| Refuse until the old name is decided | Each half of a swap would wait for the other. |
| Let the new name show again if it settles | Each later write of that key would have to repeat this, and earlier releases would show another state. |
| Adopt no write that vacates | That was the earlier cure. It cannot stop an edit by 0.9.0. |

**Tests.** Both cases, `a_value_keeps_its_old_name_if_its_move_settles_after_the_new_name_was_discarded` and the four after it.

**Cost.** Discarding a new name takes the value's room once more, so it can answer `full`. Discarding the old name afterwards takes it again, until a compaction. A discard reads the other keys of its batch.

**Left.** A discard by an earlier release does none of this. A `put` or `delete` of the new name is [refused instead](delete-of-orphaned-new-name-loses-value.md).
A put and a delete that were saved one by one are no move, so such a delete still ends the value if an edit by 0.9.0 settles it.
