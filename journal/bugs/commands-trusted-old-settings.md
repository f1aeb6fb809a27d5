# Commands took their settings for the whole service

The tester of the operator's tools (a model) found the first row, and suspected the next three. We then ran every command with settings from before a cell came, and from before one went.

| How it showed | Now |
| --- | --- |
| `renew` skipped a cell that its settings lacked, and reported success. | It refuses. |
| `init` forgot a new, empty cell. | It refuses. |
| After a killed restore or a wipe, `init` and `restore` gave partitions to a cell that had been emptied for removal. | A restore's partition stays in its cell. Others go first to a wiped cell, and last to an emptied one. |
| A cell that was lost for good could not be retired, unless an empty database took its name. | The refusal and the manual name that way. |
| By reading: `balance` could fill a cell that had been removed. | It refuses. |
| By reading: `backup` and `balance` would delete the partitions of one of two cells that were each made a service. Only `init` checked that. | All refuse. |
| `status` did not say that it had left a cell out. | It names the cell. |

**Cause.** Each cell lists all cells, but only `init` read that list, and only if some partition had no cell. Nothing told a cell that was new from one that was emptied.

**Fix.** Every command that holds all cells calls `require_whole` in `operator/members.rs`. The settings may lack only a cell that a command has set out to empty, and only if the
others have every partition. A move notes that before it begins, so a kill cannot lose the note.

We first added `init --forget CELL`, which gave a lost cell's partitions to the others with a higher count of moves. The tester of the service's fixes (a model) showed two losses.
If the cell came back, a relay that had not been restarted served its old rows and confirmed uploads into it. After a later wipe, a backup with old settings preferred its rows to the live ones.
A command cannot fence a cell that is out of reach, so we took the option out. The same tester showed that `renew` must also refuse if some partition is in none of its cells.

**Tests.** `tests/service/store/members.rs`. The first two fail with the program of 0.8.0.

**Cost.** None for a save. `renew` with no `--cell` now renews nothing unless all cells answer. A cell that 0.8.0 has emptied needs `balance --empty` again before `init` drops it.

**Given up.** Demanding that the settings name exactly the listed cells. Nightly backups would then fail between the steps of a removal.

**Left.** If every cell in the settings was wiped, or put back to before another came, none of them knows of that one.
