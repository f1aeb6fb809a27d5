# A relay joins deletes into a run for which no guardian has room

Open. Its seed is an expected failure. Found by the hostile simulator at 062c1dbe: `--cells --kind disks --seeds 36000577`. It fails in the same way at 6ebbfb12.

**How it shows.** The quota is 2,048 bytes, and the journal holds 1,919. Its only device makes four deletes offline, 548 bytes in all. They stay pending, since each guardian answers them with a final `Full`.
Nothing is lost, but the journal stays full.

**Cause.** A run is taken whole or not at all. One by one, the first two deletes fit under 9/8 of the quota, and the others in the 512 bytes for spare logs. Together they fit in neither.
A phone whose journal is overfilled sends its runs singly (`transfer.joins` in node/net/give.rs), and so the relay took them. A relay always joins neighbours, and here the phones take turns online.

The joined run must outweigh a quarter of the quota, and joining stops at 128 KiB. So this needs a quota of under about 512 KiB.

**Tried.** The seed passes if `write_run` joins no runs of a spare log. No other test was run with that, and it is not in the code.
