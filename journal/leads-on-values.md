# Suspicions about values and successors, and what came of each

These were found by reading, most of them before [the one rule](one-rule-for-values.md). "By reading" means that no new test was written.

| Suspicion | Verdict |
| --- | --- |
| The history misplaces a value after a delete in the spare log. | Gone, by reading. The history begins with what `get` gives, and its own ranking was deleted. |
| Another device's pending edit voids a spare. | Gone. The model has that history, and `an_acknowledged_value_outlasts_its_pending_edit_and_rename` is its kin. |
| Only a branch's newest write passes its stretches on, so a lost large save may return. | Ruled out by reading. The earlier write still ends that save, and a compaction keeps it for that. It kept [too much](bugs/replaced-note-of-a-wiped-device-stays.md). |
| `--discard` on a device that lacks a later value saves the older one again. | True by reading, and not changed. A discard is a save of what its device shows, so it stands beside a value that it has not seen, as any save does. Nothing is lost. |
| The survey assumes that what was replaced stays so. | That is now the rule, and the model's `Returns` checks it. |
| `batches` 31000069 fails. | It passes. |
| A rename stays an orphan while a later note under the old name is repeated. | Fixed earlier: `a_new_seat_leaves_a_note_that_would_end_a_film_whose_rename_stays_an_orphan`. |
| A new seat, or the check for a broken parked batch, takes a run for a batch. | Gone, by reading. Both go by the marks. |
| A successor's group passes a run's 128 KiB, and is split in silence. | Fixed earlier: `renames_of_more_small_values_than_a_run_holds_are_copied_whole`. |
| A delete in a full journal descends from a pending rename. | Fixed earlier: `a_delete_in_a_full_journal_leaves_a_renamed_photo_its_name_and_holds_up_no_note`. |
| An orphan that only a rider names is not dismissed. | Gone, by reading. Orphans go through the same `ends`, which heeds riders. |
| A backup leaves parked orphans out of its tips. | [Real, and fixed](bugs/backup-replaces-only-copy-of-orphan.md). |
| A joiner's copies carry no note of moves. | Real by reading. A write without notes [now proves nothing](a-sleepers-view.md). No test has a successor in it. |
| A value that only a pending write has replaced can come first. | [Real, and fixed](bugs/replaced-value-comes-first-after-another-edit.md). It still can if the put's list has no room for a hint. |
| A device whose removal is proposed gets no former facts once the quorum has died. | Not tried. `is_leaving` is unchanged. |
| A relay's booking of an upload is freed only by a reply to its own round. | True by reading, and only a delay. A re-offer frees it within 20 s, and until then only uploads past half of the room hear `busy`. |
| `edits` 77000104 with cells ends with views that differ. | It draws another story now, and passes. [The cause](bugs/full-guardian-never-sees-the-last-save-settle.md) is untouched. |
| Notes of 60 KB that a new seat repeats as chunks wait for an unmetered link. | True, and in the manual. No run holds them whole. |
