# A repair's copy did not stand for its original

Cases: copied-edit-loses-to-old-value (the tester of repairs and upgrades, a model), killed-rescue-undoes-delete and lost-page-reorders-rescue (the tester of
the operator's tools, a model), and the two known issues of repairs. The rest were found by reading, and by `tests/node/repairs/seeded.rs`.

**Cause.** A copy guessed its place among its key's writes from the parents that the sound runs named. A run names only those that its log lacked, so
damage or a kill took some away. And nothing tied a copy to its original.

| How it showed | Fix |
| --- | --- |
| A value that the original had replaced was back, or a photo was saved again in the place of its delete. | Each run's row has its whole lineage, by local branch numbers. A repair notes what those stood for (`journal/legend.rs`). The copy descends from the ancestors that are held, and dismisses the rest. |
| Another device's delete of the original missed the copy. | A copy names its original. Whatever replaces that replaces the copy (R5). |
| The original had replaced another device's pending value that was lost too, and that came back. | The copy waits until that device has supplied it, has begun a later stream or has left. |
| Parked rows that a backup brought back were never saved again, though their copies were lost, and outlived a compaction. | They are always saved again, unless a write has dismissed them. `rescued_below` now only keeps them from being counted twice. |
| Another phone's parked runs outlived a compaction. | A phone that has caught up drops them with a compaction's bodies. It has neither shown nor vouched for them. |
| `lost_facts` fell to 0 when rescued originals came back without the lost save. | The vault keeps the log's real tip, and at least one fact is lost until that is held. |

**Why R5 stays sound.** The state still follows from the settled facts alone: a write that descends from an original is held only with it. What is replaced stays
replaced, since ancestors and lists never change, and a later write inherits both. Two copies of one original never replace each other by this rule. A thief
gains little: it can already replace any write that it holds, and a write that descends from the thief's is never dismissed by it. Facts of 0.6.0 name no original.

**Model check.** `seeded.rs` plays two devices' puts, large puts, conditional puts and deletes amid damage, short wakes, wiped relays, old backups and new keys. Its
model knows only what each device showed before a write. The old rules failed 13 of 1,500 stories, which had no new keys yet. The new ones pass the first 3,000, and fail 4 of the first 8,000 (see below).
`model.rs` and `twice.rs` try every short history.

**Second reading** (another model). It took out each fix in turn, and saw these fail:

| Without | Fails |
| --- | --- |
| The row's lineage | `a_copy_replaces_another_devices_value_that_only_the_lost_save_named`, `a_kill_between_two_large_copies…`, six stories |
| The original's name | `a_delete_of_a_pending_original_deletes_its_copy`, five stories |
| The wait for the other device | Story 562 |
| Saving a backup's parked rows again | `parked_saves_that_a_backup_brings_back…` |
| The drop at a compaction | `a_compaction_takes_another_devices_parked_runs_along` |
| The real tip | Story 2958 |
| Counting the last copy before a kill | `a_kill_between_two_large_copies…`, with 21 lost facts where one was lost |

The model first let any orphan excuse any loss, which was too wide. With only `lost_facts` as a report, stories 726, 2361 and 2991 fail. In each, damage hits a pending
save that a peer holds, its device replaces its key, and the save comes back. A new key adopts only what its phone knows to be its own (R11), so the save is
an orphan: it is held, no longer lost, and listed for `keep_orphan`. The product is right, and the model now demands that its device lists that very save.

**Cost.** About 40 bytes in a copy, a row for each parked prefix, and a number in the vault for each rescued log. Saves behind another device's lost pending
fact stay parked, and count as lost, until that device wakes. If it has lost that fact too, they wait for its next save. `export-stale` reads them meanwhile.

**What is left.** Each has an expected failure in `tests/node/repairs/remainders.rs`. No fix was tried.

- If damage takes a journal's summary and also every row of a log, or the list of retired logs, the lineage is known only in part. The copy then follows what
  the runs name and the phone's own earlier writes, as before, so another device's value that the original had replaced is back beside it. No row
  says any more which log the number stood for, and a guess could replace a value that the user never saw.
- Both devices lose a pending value that the original had replaced, and a sleeping holder brings it back. The copy dismisses it only by descending from a later log of
  its device. If that log starts with a conditional save of the same key, the copy cannot, or it would replace that save too. The old value is then back beside both.
- A phone keeps its own parked runs from a seat that was removed, since they are the only copy. They outlive a delete of their key and a compaction, and
  `export-stale` still reads them.

The four stories that fail are expected failures in `seeded.rs`. No fix was tried for them either.

- 3139, 5742 and 7629 are the wait under "Cost": both devices have lost a pending fact, and its author saves no more. The loss is reported, and one save on each
  device ends it. A likely cure is for a device that finds a loss to save a marker, which begins its later stream.
- In 4866 a device asks for a new key, goes back to a backup, and has the backup's saves parked by damage. They come back, but as orphans, and are listed so.
  By reading, `remember_held_part` forgets the backup's tip while it is parked, and does not note it again once the seat has left.

**Given up.** Asking the user, as for orphans: parked rows have no place in the index, so `get` could not show them, and damage would cost more than the rows that
it hit. Having every write name all that it replaces: that costs each save a look-up and bytes, and does not help rows that are already stored.

## Found since, by the tester of repairs (a model)

**Fixed:** second-rescue-undoes-delete, which this rule caused. A backup brought parked rows back after their rescue, and a later delete dismissed only the lost copy. A write now dismisses
its phone's logs up to their real tips. Test: `a_delete_stands_against_a_parked_photo_that_a_backup_brings_back_after_its_rescue`. If none of such a log is held, the vault forgets it, and the cure misses it.

**Open, with no attempt yet:**

| Case | Cause | Cure to try |
| --- | --- | --- |
| copied-film-overfills-journal, copied-photo-never-frees-quota | Chunks name no parents, so only a value's last run is parked. Its copy writes every chunk again, and nothing releases the first ones. | Let the copy name the chunks that are held. |
| returned-save-stays-lost (caused by this rule) | A fact counts as lost until the log's real tip is held, and that tip may be a rescued original that no peer had. | Keep the last position that was really lost. |
| stand-in-revives-replaced-value | A later save stands in for a parked edit, and knows nothing of what that had replaced. | Save a delete that dismisses just those ancestors. |
| two-copies-both-show (caused by this rule) | Two copies of one original never replace each other. | Keep the one in the latest log. |

The rule stays, since the bugs that it cured undid deletes and erased edits.
