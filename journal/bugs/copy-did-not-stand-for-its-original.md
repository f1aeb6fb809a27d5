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
model knows only what each device showed before a write. The old rules failed 13 of 1,500 stories, which had no new keys yet. The new ones pass 3,000.
`model.rs` and `twice.rs` try every short history. `returning.rs` has one test for each of the first two, the fourth and the fifth rows.

**Cost.** About 40 bytes in a copy, a row for each parked prefix, and a number in the vault for each rescued log. Saves behind another device's lost pending
fact stay parked, and count as lost, until that device wakes. If it has lost that fact too, they wait for its next save. `export-stale` reads them meanwhile.

**What is left.** If damage takes a journal's summary and also every row of a log, or the list of retired logs, the lineage is known only in part. The copy then follows what
the runs name and the phone's own earlier writes, as before. A phone keeps its own parked runs from a seat that was removed, since they are the only copy.

**Given up.** Asking the user, as for orphans: parked rows have no place in the index, so `get` could not show them, and damage would cost more than the rows that
it hit. Having every write name all that it replaces: that costs each save a look-up and bytes, and does not help rows that are already stored.
