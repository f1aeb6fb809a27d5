# Changing the layout while relays run

**Result:** `init` adds, removes and replaces relays, and `move` and `balance` hand partitions over, while the service serves. Each may be killed at any time. [The rules](../docs/protocol/layouts.md) are in `layout/` and `relay/twins/{layouts,moves}.rs` of the core, so the simulators run them too.

## The problem

A relay read its layout once, at its start. So a service kept the cells and the machines that it began with, and a cell that filled could only say `full`.

## Options

None of these was timed against another. Those marked "in the model" were decided by `tests/agreement/lock.rs` or `two_cells.rs`.

| Question | Option | Outcome |
| --- | --- | --- |
| Who signs | The service's key | Every relay has it, so one stolen folder could give all partitions to a cell of the thief's. |
| | **A key that stays with the operator, named in the layout** | Chosen. `init` makes it, so no command has got longer. A relay needs no setting, since it trusts the signer of the file that it was given. |
| How a relay takes a layout | It closes and opens its disk, as after an error | Nearly no new code. But all relays would be unsure at once, and with a site away every wake would fail. |
| | **In place, ending rounds and links** | Chosen. What is certain of a disk does not depend on the layout. |
| The lock | Lock all relays, and then sign | The first design. Two layouts get one number in the model: a command signs, another takes the lock, and the first layout is still passed on. |
| | The same, and a locked relay refuses layouts of earlier locks | Safe, but a command that is killed after locking leaves twins on different layouts until the next run. |
| | A lock that expires | It needs clocks, and a killed command blocks the next. |
| | **Lock, have two of each cell note the change, and then sign** | Chosen. It is Paxos, with the signature as the decision. So gossip needs no rule but "higher wins". |
| Whom to lock | Any two of each cell | One old disk then hides a change, in the model. |
| | **All but those that go** | Chosen. A move cannot begin while a site is away, but one that has begun can still be withdrawn. |
| Who copies | The command, as a backup and an import | Terabytes would pass the operator's machine, and the simulators could not run it. |
| | **The new relays, with the tours and pulls that twins use** | Chosen. Slips and the places of bodies come along with no further code. The background copy stays within each site. |
| How much at once | One partition | The first design. Each layout ends all phones' links, so doubling one cell would do that 2,048 times. |
| | **Up to 256, between one pair of cells** | Chosen. It does so 8 times. The price is that all their phones wait for one catching up. |
| Where a relay stops serving | At the visit | A front that had just checked its layout could still pass on a confirmation. |
| | **In the verdict on a round** | Chosen. It is one condition, under the lock that a new layout takes. A save that comes just before the arrival waits for it, where it would have heard `Busy`. |
| A twin that has not arrived | Takes no part in rounds | The first design. It would look silent, and a pair would need both arrivals. |
| | **Takes part as usual** | Chosen, and safe in the model. Only a relay that has arrived answers, and that one has all the former cell's goods itself. |
| Where a relay keeps the layout | In `layout.toml` alone | A tool that deploys the first file again would make all three relays of a new cell drop their partitions. |
| | In the data folder alone | An emptied disk would start under an old layout, which the model of one cell refutes. |
| | **In both, and the higher counts** | Chosen. |

## What was easy to get wrong

- **The relay in the last site dials nobody.** Once it is replaced, nobody dials it either, so it would never have learnt of that. Each relay now asks those that should have dialled it. The layout lists retired keys, so that those still get an answer.
- **A rerun of `init` would have waited for the new relay,** which cannot start before that very run has written its folder. So a command does not lock the relays that its operator's own layout lacks.
- **The audit would have excused a former cell that drops too early,** since it took any disk that loses goods for a wiped one. A disk on which the layout no longer counts now excuses nothing.
- **The former cell condemned every object that it had written.** Dropping a mailbox plans a haul, which finds no notes. Only listings had been guarded. The new cell would have objected in time, but a move must not rest on that. The guard is now where every warrant and deletion passes.
- **A relay that could not arrive kept its site's phones,** which heard `Busy` although both its twins served. With an empty disk that takes hours. It now makes way after 2 s.
- **Healing a simulated cluster left relays of one site parted.** Nothing had needed such a link, until `hostile` found moves that never ended.
- **The simulated operator stopped whenever one phone went offline,** since its timer was tied to a host.

## Checks

The model of the lock has 39,590 states, and that of a move with an old disk in both cells 344,913. Leaving out any of their ten conditions gives a fault.

These are the longest waits for a note's acknowledgement in `tests/service/layouts.rs`, with 12 identities. They are from one run of a debug build on a crowded machine. A move of a large cell has not been timed.

| While | Seconds |
| --- | --- |
| A relay is replaced | 0.3 to 0.7 |
| A site is killed amid a move | 0.1 to 1.2 |
| It returns, and the move is run again | 0.9 to 2.0 |
| 512 partitions move, and then 1,024 | 2.1 and 4.0 |

## What it gives up

- Each layout ends every phone's link, even where no partition has moved. Phones back off when that repeats, and that is most of the waits below.
- If one former relay is lost and another restarts between the handover and the arrival, those partitions wait until the first is back, or until `init --lost`.
- Without `layout.key`, no layout can follow.
