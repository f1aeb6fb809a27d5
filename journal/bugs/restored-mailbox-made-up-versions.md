# A mailbox that was put back went unnoticed once others had raised its version

Known bug K51, found by reading.

**How it showed.** `restored-relay-makes-up-versions` shows it on 0.8.0. Both relays' disks are put back, a third device uploads twelve notes, and the tablet's `sync` succeeds without an acknowledged save.

**Cause.** A version is a count, so two histories of one generation reached the same stamps.

**Fix.** Putting a disk back restarts the process that has it. So a mailbox begins a generation with its first write in each run of its store, and notes how far the last one got.
A run is one opening of a relay's folder, or one start of a cell's primary. Phones only carry stamps, so those of 0.8.0 gain from it too.

**Tests.** `so_it_does_if_another_has_raised_the_version_again`, `restarts_cost_a_phone_that_has_slept_through_them_no_refill` and `relays_agree_on_a_cells_run_and_it_ends_with_the_primary`.
The model in `relay/refill/lineage/model.rs` used to excuse this very case. It no longer does, has restarts too, and fails without runs.

**Cost.** No sync, round trip or larger message. Each intake writes about 6 more bytes, and reads one more row. That row grows by about 6 bytes a generation, up to 64 of them, and is written once a run.
[Earlier ones](sleeper-outlasts-64-runs.md) have rows of their own.

| Given up | Why |
| --- | --- |
| A hash of the history in each stamp | The mailbox would have to keep every earlier hash that a sleeper may bring. |
| A generation for each relay of a service | They write in turn, and would use up the 64 at once. |
| A generation for each hour | It trusts a clock, and misses a restore within the hour. |

## A relay that is resumed with its memory

That went on in the same run, so others could still make up its versions.

**Fix.** A lone relay's mailbox notes the last version that it has given each phone in this run. A resumed one has forgotten giving the later version, however far others have raised it.
That needs no clock. The notes are not synced, so they count only within their run. A relay that finds either of its clocks 10 s further than it expected also begins a run, which covers a resumption that a restart follows.

**Test.** `so_it_does_if_the_relay_is_resumed_with_its_memory_and_its_clocks`.

**Cost.** One more row of about 6 bytes a member, which shares the write that notes what the member holds.

**A service** begins a run of a cell once the primary's clock shows that no relay has written for 10 s. The test is `a_cells_run_ends_if_its_clock_shows_that_it_has_stood_still`.
A cell cannot tell that from an outage of all relays. So after one, as after a failover, look-ups doubt its mailboxes until their guardians have vouched again.

**Left.** Uploads that reach a resumed service before its clock shows it: `known_issue_a_phone_notices_a_service_that_is_resumed_with_its_memory_and_its_clocks`.
Notes were not tried there. Relays of 0.8.0 keep none, so each answer of theirs would pass for a loss. A note there would cost a swap for each answer, and its relays may drop notes.

A lone relay also goes unnoticed if it is resumed with clocks that show nothing, and restarts before the phone asks: `known_issue_a_phone_notices_a_resumed_relay_that_has_restarted_since`.
