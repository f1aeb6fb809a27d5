# `status` said "whole" beside a full, hung or slow twin

**Found by** the tester of public reports and the tester of limits (models), on the real programs.

**How it showed.** One relay's disk was full, and held 16 KB of 9 MB. The cell was `whole`, so the operator stopped another relay, and nothing was confirmed any more.

**Cause.** `status` asked only whether each relay was sure, and had toured its twins once since they met. The commands asked less still.

**Fix.** `CellFigures::is_whole` says whether a relay could do without either twin: it has room, its disk answers, each twin ends rounds within the 2 s that phones wait, and it has caught up since they met and since it was last full.
`status` calls a cell whole if all three say so, and counts a full or slow relay as missing. The metric `kinfold_cell_whole` is the same, and `init` waits for the same of the two that stay before it replaces a relay that still answers. It does not ask for room, which the new machine may be meant to bring.
What lets a relay forget idle mailboxes is now called `are_all_three_sure`, since that must go on while a disk is short.

**Rejected.** Counting a twin as slow until it has ended a round in time. An idle cell has no rounds, and would never be whole again.

**Cost.** A cell is not whole for 6 s after a late round. A disk that hangs shows only once something is written to it.

**Tests.** `twins/tests/wholeness.rs`, `a_relay_that_is_full_or_slow_counts_as_missing`, and the case of this name.
