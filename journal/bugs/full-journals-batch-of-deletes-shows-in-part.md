# A full journal's delete left a file's early versions

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** A file with 55 large versions and its note were deleted in one batch. A metered tablet that had only the first version lost the note and kept the file.

**Cause.** In a nearly full journal, a write descends from the versions that its list has no room for. A write in the spare log dropped those parents.

**Fix.** It keeps each settled parent in a bulk lane.

**Tests.** `a_full_journals_delete_ends_the_early_versions_that_its_list_has_no_room_for`.

**Cost.** A metered device fetches those versions, as it does [from four fifths of the quota](deleting-a-much-edited-file-sends-films-over-metered-link.md).
