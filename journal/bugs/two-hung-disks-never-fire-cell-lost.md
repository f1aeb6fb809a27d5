# Two hung disks never fired KinfoldCellLost

**Found by** the tester of connectors (a model), on the real programs.

**How it showed.** Every wake failed, but the third relay counted as serving for 2 to 4 s in every 11, so the alert never lasted.

**Cause.** A silent twin's link ends after 10 s. The hung relay greeted on the next one, which ended its silence.

**Fix.** A relay whose sync has run for 2 s says so before it greets, and stays silent for its twin. (At first it did not greet at all, which [was a bug too](restart-beside-hung-disk-fails-all-wakes.md).) It does not greet while the last link's work is stuck. `/health` fails if neither twin replies, whatever its sockets say.
`kinfold_cells_unserved` also left out nothing, so a new cell that did not run yet paged. It now counts only cells with partitions.

**Rejected.** Counting the twin as out until it has ended a round. A relay with both twins out has no phones, and so no rounds.

**Tests.** `a_twin_whose_disk_hangs_is_out_of_reach_whatever_it_says_until_it_has_synced`, and the case of this name.
