# A start drops the sound facts behind a bad leaf

Open.

- **Found by:** the tester of sites (a model).
- **Showed:** as in [one bad leaf](one-bad-leaf-drops-the-mailbox.md), but both relays with the confirmed save restarted before anything had read the rot. The save was gone from the cell in 8 runs of 9, and the reader's wake said that it had not caught up.
- **Cause:** a start replays all the log since the last snapshot, which can be 64 MiB or more. It skips a record with one bad piece whole, and the bin's later records then no longer fit.
- **To try:** apply a synced record whose header is sound, with stumps for its bad leaves.
- **Test:** `known_issue_a_rotten_leaf_of_a_cells_mailbox_costs_only_its_rows_though_a_start_meets_it_first`. The tester's script is not among the cases, since it does not fail each time. Probably the scrub can meet the rot before the restart, and the save is then kept.
