# Forwarding a phone to its cells

**Result:** a phone dials any relay of a service, and notices nothing of its cells. [The rule](../docs/protocol/cells.md#the-relay-that-a-phone-dials-forwards) is in `relay/forwarding/`.

## The problem

A guardian has about 30 journals, in every cell, and phones of 0.9.0 make one connection to a service. So some relay has to spread one link over several others. A link confirms by one offset, has one credit in each direction, and says some things about no journal.

## Options

| Option | Outcome |
| --- | --- |
| Phones dial each cell | A handshake for each cell in every wake, and a change on the wire. |
| The first relay runs the visit, and fetches mailboxes | That is the design on PostgreSQL. A returning guardian cost it 28 ms on one cell and 57 on four. |
| The first relay ends the session, and buffers | It would confirm nothing sooner, and would need its own gate and line. |
| **It cuts frames, and passes confirmations from end to end** | Chosen. The cell's relay runs an unchanged `Visit`, and the front decodes only names. |

A prototype of that gave these figures, in ms of all servers' CPU, on four busy cores and to within 30%. Its twins skipped signatures. **The front as built has not been timed by itself.**

| | One cell | Four cells |
| --- | --- | --- |
| A save, at 1,389 a second | 1.07 | 1.75 |
| An idle wake | 3.2 | 5.9 |
| A returning guardian | 11.5 | 16.3 |

## What the prototype left out

| Question | Rejected | Chosen |
| --- | --- | --- |
| The phone's credit | All of it for each leg puts four windows before a vote. A fixed quarter slows one photo while three legs idle. | Equal shares for the legs that are asked something, or that await a confirmation. |
| The relay's credit | The least of all legs. An idle leg's never grows, so uploads would stay at 256 KiB for each round trip. | That of the leg which had the last large part. |
| Connections | One for each leg costs a handshake for each cell in every wake. | One trunk for each pair of relays. A leg has a window of 256 KiB, so reading a trunk never waits. |
| A relay's own cell | A visit inside the front saves a task, but makes a second way to run one. | A pipe in memory, which a trunk uses too. So one cell runs the same code as many. |
| `Seek` | Two chosen twins: a frozen one would hold up the frame, and so every save behind it. Lists through visits: each would count as the phone's newest link. | A question to all relays, with no visit. The first two sure ones of each cell count. |
| A cell that is down | `Elsewhere` for ever. Every guardian has a journal there, so all cells would stop. | `Elsewhere` for 5 s, in case this relay is at fault. Then `Busy` for those journals. |
| Finding a name | Comparing the first byte with the kind's number. A visit reads a padded number too, so a phone could found a mailbox in the wrong cell. | The number is decoded as the visit will. |

A visit gives up on a phone that confirms nothing for 30 s. On a slow path its frames may only be behind another leg's, so the front tells it that the phone is alive.

## Which relay of a cell gets a leg

| Rule | Outcome |
| --- | --- |
| The one in the front's site | A relay that is being refilled first pulls each mailbox that a phone asks for, which takes from its refill and from its twins. |
| Any sure one before that | A relay that restarts while a site is away stays unsure until that site is back. The third then had all of the cell's phones, three times its share, though its rounds were doubted just the same. After a start of all three, the first to be sure would likewise get every new leg, and legs do not move. |
| **One of a sure pair before that** | Chosen. A relay is passed over only while two others share its phones, and can answer without it. |

These were argued and tested in the in-memory cluster, and not timed.

## Checks

`no_order_of_frames_has_a_front_confirm_too_much_or_stall` runs real sessions around a front in 2,000 random orders. It is a walk, and no exhaustive model. The in-memory cluster audits every frame of a front against the cells' disks.

`faults.toml` with 20 identities, one site down for a day and another cut off later, gave no violation and 98.16% on time in `fleet sim`. That was the same on three separate relays, on one cell, and on four cells with 15 relays.
`scripts/sites.jsonl` on 15 real relays in four cells gave no violation, with its 4 saves on time.

## What it gives up

- One slow cell delays the confirmation of a phone's later frames to others, since a link has one offset.
- When one relay dies, every link with a leg on it ends, which is most of that site's.
- A trunk is one connection, and so has one core each way.
- A front holds up to a window and one frame for each leg. Past `FRONTS_BYTES_MAX` for all of them it says `Busy`, also to phones whose own cell is well. Not reading instead would have left each link its one frame of 1 MiB.
- A front learns of another cell's crowd only from its own phones that are sent off. It then turns the last ranks away before the handshake, whichever cells they need.
