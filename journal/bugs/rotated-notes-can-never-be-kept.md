# Three renames of large notes can be neither repeated nor kept

**Found by** the tester of the carry-over (a model).

**How it showed.** A tablet with a new seat rotated a diary of 60,000 bytes a page. All four saves stayed orphans, and `orphans --keep` exited with 2.

**Cause.** Renames that each take the name which the last has freed are one group, and a run holds only so many bytes of small values.

**Fix.** None yet. Such a group could be parted as a successor does it, with the puts first.

**Test.** The open case of this name.
