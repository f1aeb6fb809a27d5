# A lifted ban came back

The tester of the operator's tools (a model) found the first two ways. We found the third by reading. Each dropped the journal's mailbox, with uploads that were confirmed after the lift.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a killed move, `ban --lift` succeeded and `sync` still failed. | Relays read each cell's whole table of bans, with the copies that the move had left. A lift reaches only the cell that serves the partition. | A relay keeps each list by partition, and takes a part only from the cell that has served it throughout the read. A closed partition keeps its last part. |
| An import that was run again banned the journal again. So did the first import of a second relay with the same list. | Every run added the whole list. | A cell notes each lift in the table `lifted`, which moves and backups carry. No import bans a journal that is in it. |
| A relay that has yet to hear of the lift, as after a pause, drops the mailbox. | It went by its own copy of the list. | It reads the head, then asks the cell whether the ban stands, and drops only that head. |

**Tests.** `a_lifted_ban_stays_lifted`, `a_relay_that_has_yet_to_hear_of_a_lift_drops_no_upload` and `a_lifted_ban_is_not_imported_again`, in `./test-service`.

**Cost.** A save costs nothing more. Reading a list takes two more queries, and each relay makes one more for each ban that is new to it. Each lift leaves a row. The schema and backups go to version 2.

**Given up.** Noting for each old relay that its list is in. That leaves the second relay's copy of the ban, and an import that is killed between the bans and the note.

**Left.** A lift from before the migration has left no row, so in a cell that 0.8.0 has used, no import bans a journal that has a mailbox. One with no mailbox yet can still be banned again. A restore puts the backup's bans back, as the manual says.
