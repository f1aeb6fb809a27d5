# Twins that had been late for a moment left phones at a relay that could serve none

**Found by** running the cases on cells while all their relays were stopped for 1.2 s every few seconds, as on a busy machine. `slow-disk-keeps-its-phones` failed.

**How it showed.** One relay's syncs took 3 s. A wake of 8 s ran out of time, though two sites were sound. Nothing was lost, and no answer was wrong.

**Cause.** The stop made both sound twins late too, and [a share](../who-serves.md) takes 32 s to grow back. A phone that was in neither share stayed with the relay that it had dialled, which refused each question after 2 s.

**Fix.** A relay whose sync has outlasted that wait is stuck. It tells fronts what an unsure relay does, so any sure twin comes before it, and it sheds to any such twin. Three that are stuck keep their phones.
The sync must also outlast three of its quicker twin's rounds, since one commit may take several syncs where [all three disks are slow](../a-slow-cell.md).

**Test.** `a_relay_whose_syncs_outlast_a_phones_wait_makes_way_even_for_twins_that_were_late`. With such stops the case failed in two runs of four before the fix, and in none of three after it.

**Cost.** Twins that are late for their load get a stuck relay's phones too, as they would if it had died. No message has changed.
