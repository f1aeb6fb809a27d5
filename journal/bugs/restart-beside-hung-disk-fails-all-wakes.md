# A restart beside a hung disk failed every wake of the cell

**Found by** the tester of the last fixes to cells (a model). c00928d6 caused it: on 1f96463d wakes work again within seconds.

**How it showed.** One relay's syncs hung, and another restarted on its own disk. Every wake failed as out of date, for the 40 s that were watched, while no guardian woke. Nothing was lost, and no answer was wrong.

**Cause.** A relay whose sync had run for 2 s greeted no twin, [so that it would not seem to be back](two-hung-disks-never-fire-cell-lost.md). So the restarted relay never compared with it, and stayed unsure.

**Fix.** It greets, but first says `Hangs`. The twin then counts it as silent until it has synced, and keeps the link for as long as a comparison runs.

**Cost.** One more kind of message. A twin of 1f96463d is not told, and takes each greeting for a return, as it always did.

**Tests.** `a_relay_that_restarts_beside_a_hung_disk_becomes_sure`, and the case of this name.

**Leads from the same run.** `status` now and then says `whole` beside syncs of 3 to 15 s, though wakes then still succeeded without another relay. Backups count a write-off as a journal.
A move amid an upgrade waits without naming the upgrade.
