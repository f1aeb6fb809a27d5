# Layouts and moves

The corner cases and tests of [layouts.md](../../docs/protocol/layouts.md), which has the main rules.

The **layout** is a numbered file that names each relay's site, cell, address and **own key**, and the cell of each of 1,024 **partitions** of the journals.
[cells.md](../../docs/protocol/cells.md) has the rules within one cell, and [the manual](../../docs/cells.md#change-it) has the commands. The tests named here are in `layouts.rs` of the core's and the library's tests.

## The operator signs the layout

**Invariant.** Two relays work together only under the same layout, and nobody else can speak as one of them.

**Rule.** Only the operator has the key that signs layouts. A relay trusts the signer of the layout that it was given.
Relays prove their own keys to each other, and then name their layouts. If one has a later layout, it shows that to the other, which syncs it. Then they meet again.

A new layout ends a relay's open rounds, its connections to other relays, and its phones' links. The relay stays as [sure](cells.md#after-each-start-a-relay-is-unsure) as it was.
A relay stops for good once it has synced a layout that lacks it.

**Example.** C is replaced while it is down, and somebody starts the old machine. No twin dials it, so it asks them. They show it the layout, and it stops.

**Tests.** `a_relay_that_has_missed_a_layout_gets_it_from_the_others_and_keeps_it`, `a_replaced_relay_stops_and_never_starts_again`.

## A command locks the relays

**Invariant.** No two signed layouts follow the same one.

**Rule.** A command first locks every relay of every cell, but for those that it removes. A later command takes the lock away, and the earlier one then stops.
Before a command signs a change, two relays of each cell that holds partitions must have noted it under that lock. A command that finds such a note signs that change first.

So a killed command holds nothing up, and a command that has the lock can go on without one site.
A replacement gets its folder only once both its twins have synced the layout that names it.

A change can hide from a command if the two relays that noted it are both lost, or if one is replaced and the other has an old disk. So `--lost` skips 1,000 numbers, and its layout wins.

**Example.** A command signs layout 8, and is killed before any relay has it. Another operator's command finds the note, signs the same layout 8, and makes its own change in layout 9.

**Tests.** The model `lock.rs`, and `a_command_may_be_killed_after_any_step_and_run_again`.

## Partitions move between whole cells

**Invariant.** At most one cell confirms for a partition, and it has all that the other has confirmed.

**Rule.** Up to 256 partitions move at a time, from one cell to one other. A move takes four layouts:

| Layout | The former cell | Each relay of the new cell | The command goes on once |
| --- | --- | --- | --- |
| Copying | Serves | Copies from the former relay in its site | All six are sure, and each copy lacks little |
| Leaving | Confirms only between two sure relays | The same | All six have synced it, and are sure. After 10 s it goes back to Copying. |
| Handed over | Confirms nothing | Waits until two former relays have synced this layout. Then it catches up with two sure ones, notes that on its disk, and serves. | All three have noted that |
| The last | Drops the mailboxes | Serves | |

A phone's save or question waits while its relay catches up, and hears `Busy` after 2 s. From then on, that relay leaves its phones to any twin that has caught up.
A mailbox moves with its slip and the places of its bodies. So the former cell leaves a word in its bucket, and the command withdraws the move unless each new relay finds that within 10 s.
While a mailbox moves, either cell can keep an object, and no warrant for it gets older.

**Example.** A and B have synced the handover, and C is cut off. Then A returns with last week's disk, which knows of no move. C has synced Leaving, so it confirms only with a sure twin. A cannot become sure without meeting B, which shows it the handover.

**Tests.** The models `cells.rs` and `two_cells.rs`, and `with_a_site_lost_amid_a_move_only_the_command_waits`.

## The layout awaits imports

**Invariant.** No answer is current while an old relay may have mail that the cell lacks.

**Rule.** The first [import](../../docs/import.md) signs a layout that names all old relays as **awaited**. The end of a relay's final import signs one that awaits it no longer.
While any is awaited, every answer says `Refilling`, no guardian's `Filled` counts, and no object is condemned.

An import opens no gap. A mailbox that was never founded in the cell has a `Lost` gap anyway. A final import **vouches** for a mailbox in its slip, if it had no gap but downtime and the cell now holds all of it.
The gap closes once each old relay that phones picked for the journal has vouched. Only a relay that is still awaited can vouch, since it lacks all later saves.

**Example.** Ann's photo reached only relay B, which was then wiped. A's import vouches for her mailbox, and B's does not. Her wakes fail until three guardians have woken.

**Tests.** `relay/twins/tests/imports.rs`, `tests/cli/imports/` and `tools/cases/imports/`.
