# A restart beside a hung disk fails every wake of the cell

Open. **Found by** the tester of the last fixes to cells (a model). c00928d6 caused it: on 1f96463d wakes work again within seconds.

**How it shows.** One relay's syncs hang, and another restarts on its own disk. Every wake fails as out of date, for the 40 s that were watched, while no guardian woke. Nothing is lost, and no answer is wrong.

**Cause,** by reading. A relay whose sync has run for 2 s ends each new lane of rounds with `TwinEnd::Hung`. So the restarted relay never compares with it, and stays unsure.

**Cure to try.** Let the hung relay greet and be compared with, and have it say that it can end no rounds.

**Test.** The case of this name.

**Leads from the same run.** `status` now and then says `whole` beside syncs of 3 to 15 s, though wakes then still succeeded without another relay. Backups count a write-off as a journal.
A move amid an upgrade waits without naming the upgrade.
