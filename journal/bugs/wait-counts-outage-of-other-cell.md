# A recovery's wait counted an outage of the cell that had the journal meanwhile

- **Found by:** the tester of moves (a model), by reading.
- **Showed:** a guardian looked, the journal's partition moved to a cell that was then down for two hours, and it moved back. The guardian counted all that time for a wait of one hour, though the owner could not have seen the request or cancelled it.
- **Cause:** a break is counted when a relay's spell has changed since the last answer, and the first cell's relays had run throughout.
- **Fix:** a relay begins a new spell when partitions arrive.
- **Test:** `a_recoverys_wait_skips_an_outage_of_the_cell_that_had_the_journal_between_two_looks`.
- **Cost:** a move makes each wait in its new cell skip the time between two looks, once.
