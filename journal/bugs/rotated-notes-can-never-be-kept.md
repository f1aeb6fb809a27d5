# Three renames of large notes could be neither repeated nor kept

**Found by** the tester of the carry-over (a model).

**How it showed.** A tablet with a new seat rotated a diary of 60,000 bytes a page. All four saves stayed orphans, and `orphans --keep` exited with 2.

**Cause.** Renames that each take the name which the last has freed are one group, and a run holds only so many bytes of small values. A successor parted such a group.

**Fix.** If no run holds them, the small values go ahead as one chunk each, like large ones, and the run only names them. By its code, 0.9.0 reads that too. A new seat, a kept orphan and a successor all do so.

Parting the group with the puts first was rejected: it acknowledges half a rename, and a swap has no put to come first. Repeating each batch in turn would upload replaced values, which may be a thief's.

**Tests.** `renames_of_more_small_values_than_a_run_holds_cross_whole`, `renames_of_more_small_values_than_a_run_holds_are_copied_whole`, and the case of this name.

**Cost.** Such a group waits for an unmetered link. A successor that a device of 1f96463d makes would copy it as one overlong run, as that release does with any batches that are tied.
At first [a later move of such a value went unnoticed](moved-note-loses-both-names-after-crossing-as-a-chunk.md).
Hundreds of keys can still fill a run with their names alone.
