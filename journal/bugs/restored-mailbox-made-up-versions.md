# A mailbox that was put back went unnoticed once others had raised its version

Known bug K51, found by reading.

**How it showed.** `restored-relay-makes-up-versions` shows it on 0.8.0. Both relays' disks are put back, a third device uploads twelve notes, and the tablet's `sync` succeeds without an acknowledged save.

**Cause.** A version is a count, so two histories of one generation reached the same stamps.

**Fix.** Putting a disk back restarts the process that has it. So a mailbox begins a generation with its first write in each run of its store, and notes how far the last one got.
A run is one opening of a relay's folder, or one start of a cell's primary. Phones only carry stamps, so those of 0.8.0 gain from it too.

**Tests.** `so_it_does_if_another_has_raised_the_version_again`, `restarts_cost_a_phone_that_has_slept_through_them_no_refill` and `relays_agree_on_a_cells_run_and_it_ends_with_the_primary`.
The model in `relay/refill/lineage/model.rs` used to excuse this very case. It no longer does, has restarts too, and fails without runs.

**Cost.** No sync, round trip or larger message. Each intake writes about 6 more bytes, and reads one more row. That row grows by about 6 bytes a generation, up to 64 of them, and is written once a run.
A phone that sleeps through more than 64 runs with writes causes one needless refill.

| Given up | Why |
| --- | --- |
| A hash of the history in each stamp | The mailbox would have to keep every earlier hash that a sleeper may bring. |
| A generation for each relay of a service | They write in turn, and would use up the 64 at once. |
| A generation for each hour | It trusts a clock, and misses a restore within the hour. |

**Left.** A snapshot that is resumed with its memory goes on in the same run. It is noticed only as before, by a later version.
