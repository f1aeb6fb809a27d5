# A cell could be removed while it had the only copies of push tokens

- **Found by:** the tester of the operator's tools (a model), by reading.
- **Showed:** only in the test below. Push records follow their partitions at 4,000 phones a second, and a move does not wait for them. If the trunks were down at that moment, the next try came 90 s later.
- **Cause:** nothing told a command that a cell with no partitions still had records.
- **Fix:** a relay says whether a whole round under its present layout has found no record of another cell. `init` waits for that from each relay that answers, before it removes two or more of one cell. A relay that is not done goes round again when it meets another, and after it has handed a record over.
- **Rejected:** having each move wait. The records are safe on the former cell for as long as that runs.
- **Test:** `a_cell_is_removed_only_once_its_records_have_reached_their_new_cell`.
- **Cost:** removing a cell can wait for one or two rounds, of 4 minutes each for a million phones. If the new cell sends no pushes, it waits until the operator stops the old relays, and says so. A relay of the first release with cells is not waited for.
