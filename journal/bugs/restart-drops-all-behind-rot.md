# Damage cost a cell's mailbox far more than the damaged bytes

- **Found by:** the testers of cells and of sites (models).
- **Showed:** two relays had confirmed a save that the third lacked. Older bytes of that mailbox rotted on both, and the save was gone from the cell, though both copies of it were sound. It took one of these:
  a restart before anything had read the rot, rot in the mailbox's head or in a commit, or a read that failed though no row was bad.
- **Cause:** a start skipped a record with one bad piece whole, and the bin's later records then no longer fitted. A [salvage](one-bad-leaf-drops-the-mailbox.md) needed the summary and all commits, and a small mailbox is all head.
- **Fix:** [keep whatever is signed](../keeping-what-is-signed.md). A start applies each synced record of a cell's mailbox, and a salvage builds the journal anew from commits, statements and runs alone.
- **Tests:** the case of this name, `a_save_outlasts_damage_to_any_other_row_on_both_relays_that_have_it`, `a_garbled_scrap_costs_only_itself_and_what_follows_from_it`, and for the depot
  `a_flipped_bit_anywhere_costs_a_cells_small_mailbox_one_run_at_most` and `a_rotten_leaf_of_a_cells_mailbox_costs_only_its_rows_though_a_start_meets_it_first`.
- **Cost:** a salvage checks the signature of each commit and statement again, and so does one after a read that failed for no lasting cause. No format changes.
