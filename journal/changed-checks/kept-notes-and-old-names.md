# Checks that changed with the second set of fixes to the carry-over

The tester of values (a model) was the second reader, and judged them as strict as before.

| Check | Demanded | Demands now |
| --- | --- | --- |
| `a_note_is_not_kept_over_a_film_whose_rename_never_came` | Keeping the note is a conflict, and the film stays. | As `a_kept_note_leaves_a_film_to_its_rename_that_never_came`: the note is kept and the film stays, also after a compaction, until its phone brings the rename. The conflict was reported as a bug. |
| `known_issue_a_successor_shows_only_firm_values_after_renames` | A failure | It has lost its prefix, and must pass. |
| The hostile simulator's successor | An orphan under any new name excuses a replaced value under both hot names. | It excuses only the name that this rename had deleted. The keys and the seeds' histories are the same. |
