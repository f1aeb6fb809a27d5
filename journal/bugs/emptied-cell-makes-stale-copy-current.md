# After a cell had lost its disks, an older copy from elsewhere counted as current

**Found by** the tester of moves (a model), on the real programs.

**How it showed.** Amid a move, the former cell's three relays restarted on empty disks. The move succeeded, and a tablet caught up without an acknowledged save. The same came of emptying the new cell after the handover, or of putting one old disk back into an emptied cell.

**Cause.** A write-off opened a gap only in the mailboxes that its disk had.

**Fix.** It [also opens one in each partition](../write-offs-of-partitions.md), which counts for every mailbox there whose journal was not founded later.

**Tests.** `a_copy_is_out_of_date_if_either_cell_loses_its_disks_with_a_later_save`, `what_an_old_disk_brings_back_later_is_lost_until_its_guardians_have_filled_it`, and the case of this name.

**Cost.** After a write-off, a cell keeps one small mailbox more for each run of its partitions, and a few for each later move. A twin of the first release with cells passes those on, but does not heed them.
