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
model knows only what each device showed before a write. The old rules failed 13 of 1,500 stories, which had no new keys yet. The new ones pass the first 3,000, and failed 4 of the first 8,000
(loss-was-not-told.md, new-key-missed-parked-part.md).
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
fact stay parked, and count as lost, until that device wakes. `export-stale` reads them meanwhile.

**A lineage that is known only in part.** Damage may take a journal's summary and every row of a log, or the list of retired logs. Another device's value that the original had
replaced was then back beside the copy. In the first case the copy now looks its key up in the parked index, whose hash finds the log (`rescue/unnamed.rs`). In the second it uses
the branches that the row lists by themselves. Tests: `a_copy_replaces_a_value_whose_log_was_lost_with_the_summary` and `or_with_the_list_of_retired_logs`, each seen to fail.

**What is left.** Each has an expected failure in `tests/node/repairs/remainders.rs`.

- If the index is hit as well, or no peer has that last write, the old value can still be back. With the index gone, no cure is possible from these rows. Take two histories. In one, branch 1
  is the other device's main log, and the user has edited its value. In the other, branch 1 is a third device's log, and the value came after the edit. The same rows are left of both, and
  replacing the value would lose a concurrent put in the second. Only a format in which each row names its logs would tell them apart.
- A phone keeps its own parked runs from a seat that was removed, since they are the only copy. They outlive a delete of their key and a compaction, and
  `export-stale` still reads them. Two cures were weighed, and neither was coded. Dropping a run once the phone has written its keys again loses data: no read has shown those values, a fact does not say
  whether its write was conditional, and a write after a removal dismisses no lost save. Hiding them from `export-stale` leaves the bytes on the disk.

**Given up.** Asking the user, as for orphans: parked rows have no place in the index, so `get` could not show them, and damage would cost more than the rows that
it hit. Having every write name all that it replaces: that costs each save a look-up and bytes, and does not help rows that are already stored.

## Found since, by the tester of repairs (a model)

**Fixed:** second-rescue-undoes-delete, which this rule caused. A backup brought parked rows back after their rescue, and a later delete dismissed only the lost copy. A write now dismisses
its phone's logs up to their real tips. Test: `a_delete_stands_against_a_parked_photo_that_a_backup_brings_back_after_its_rescue`. The vault keeps the last 16 logs of which nothing is held too.

The rest of its finds are in [stand-in-revived-replaced-value.md](stand-in-revived-replaced-value.md) and [copy-counted-beside-its-original.md](copy-counted-beside-its-original.md).
The rule stays, since the bugs that it cured undid deletes and erased edits.
