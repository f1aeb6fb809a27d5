# A key's ninth concurrent value became history in a successor

**Found by** a reader of the manual (a model). Ten snapshots of one device showed it.

**Cause.** Values past the eighth shared the last stream, so each replaced the one before. A compaction would then drop them.

**Fix.** A value for which no side stream is left becomes an orphan, which is acknowledged and stays until the owner keeps or discards it.

**Cost.** A note for each such value.

**Test.** `concurrent_values_keep_their_order_and_those_past_eight_become_orphans`, which fails on 0.8.0.
