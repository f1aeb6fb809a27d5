# One bad leaf made a relay of a cell drop the whole mailbox

- **Found by:** the tester of cells (a model), by reading.
- **Showed:** two relays had confirmed a save that the third lacked. Old facts then rotted on both, and the cell lost the save, though both copies of it were sound.
- **Cause:** a lone relay forgets a damaged mailbox, since phones refill it. Cells did the same: after a read, a scrub or a cleaning.
- **Fix:** the relay drops only the leaves that it cannot read. All other facts go into a tail, as when a mailbox starts again, and each run is checked and taken back once those before it are held.
  The mailbox counts as damaged as before, and its slip no longer says that any gap is filled. Cleaning leaves a stump in place of a bad leaf, so the rest waits for that salvage.
- **Test:** the case of this name, `a_save_outlasts_damage_to_other_rows_on_both_relays_that_have_it`, and for the depot `a_rotten_leaf_of_a_cells_mailbox_costs_only_its_rows_though_cleaning_meets_it_first`.
- **Cost:** whoever meets the damage reads the whole mailbox once, and the tending checks its signatures again. The main path asks whether there is a tail.

| Option | Verdict |
| --- | --- |
| Keep the runs in memory while the mailbox is emptied | A crash loses them, and a mailbox can have gigabytes. |
| Salvage also if every row can be read | Rows that contradict each other could then do so for good. Each salvage must drop a bad one. |
| Go on without a lost slip, ledger or commit | Those say which facts a ban or a fresh start has ruled out, which objects may go, and who may read. |

**A wrong guess** was that a commit makes a salvage durable. A start replays the end of the log, and drops all of a bin's records after a bad one. So a failed read of a leaf now has the index written.

**Later,** damage to the head or the commits, and rot that a start meets first, [were mended too](restart-drops-all-behind-rot.md).
