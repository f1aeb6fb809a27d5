# Model-checking receipts, take-overs, bases and the reserve

**Decision:** two models search every state within small bounds, and ask the production `Journal` for
each answer. They live beside its tests, in `crates/kinfold-core/src/journal/tests/models`.

## The problem

[R3](receipts.md) and [R16](room-for-recovery.md) had changed with an argument and property tests only.
No model had take-overs (R10), or acknowledgement across epochs (R4, R11). A model that restated those
rules would have checked the argument again, and not the cuts, slots and awaited heads that carry it out.

| Option | Why not |
| --- | --- |
| Real `Node`s as states | Links, timers and versions make every order of frames a new state. The simulator samples that. |
| stateright, as for the votes | It checks states and not steps, and "never backward" is about steps. Its models also take `&self`, and these must remember what the journal answered. |
| **A short history as the state, replayed into real journals** | About 2,000 states a second, so the bounds are small. |

Both take from [the first model](agreement-model-check.md) that one proposal wins each prior state, so
their commits follow a script. The small bounds run with the other tests, in about 7 s on four cores. The
rest take about 14 minutes of one core:
`cargo test --release -p kinfold-core --lib models -- --include-ignored --nocapture`.

## Survival: R3 to R5, R9 to R11

Each of five guardians may fetch any facts at any time. It gives any receipt that the rules allow, also
early or in an epoch that has ended, and closes however late. With *skips* it may also close a later
epoch and so pass over one that it could have closed. A device signs a base on any quorum.
Guardians with the same seats are sorted, and an honest one's last word in an epoch stands for the rest.
In every state:

- every base that the last recovery could sign is above every settled fact, also one that settles later;
- no step unsettles a fact;
- a new replica that is given what an old one has kept, in the opposite order, shows the same;
- the recovery can finish without the devices and any two guardians, and without the leavers too once a
  quorum has taken over from them;
- no honest statement or base is refused.

| Before the last recovery | Facts, besides the bases | States | Runs |
| --- | --- | --- | --- |
| Nothing | 2 in one log | 1,287 | Always |
| Nothing, and a guardian takes a receipt back | 1 | 1,350 | Always |
| A rotation, with skips | 1 | 5,765 | Always |
| One guardian replaced | 1 | 14,519 | Always |
| A recovery | None | 1,019 | Always |
| Nothing | A fork; or 3 in two logs | 6,188; 33,649 | Wide |
| Nothing, and a receipt taken back | 2 in two logs | 543,480 | Wide |
| A rotation, and a receipt taken back | 1 | 84,074 | Wide |
| A rotation | 2 | 120,753 | Wide |
| With skips: two rotations; or one guardian replaced | 1 | 183,802; 24,369 | Wide |
| A removal; or a recovery | 1 | 74,446 each | Wide |
| Three guardians replaced; or all five | 1 | 17,247; 1,666 | Wide |
| One replaced, and a rotation | 1 | 184,048 | Wide |

| Put in | What fails |
| --- | --- |
| Keep one receipt for each guardian (R3) | a new replica shows less |
| Keep the newest receipt in each epoch, as 0.1.0 did (R3) | a new replica shows less |
| Count receipts from later epochs (R4) | a settled fact is lost |
| Close without taking over (R10) | a settled fact is lost |
| Lock leavers out at the commit (R10) | the recovery never ends |
| Settle a base without receipts (R11) | a second recovery loses it |

Those tests put each trap in around the journal. Seven more were once edited into its source, and each
failed the small bounds: the five [planted bugs](../crates/kinfold-fleet/simulator.md#planted-bugs) that change what it
keeps or counts, a take-over with two closings, and a base that leaves out a removed device.

The model found nothing wrong in the code. Its one counterexample was its own: it merged two orders of a
liar's early receipts, though a replica rightly keeps another one once the first has begun to count.

## Room: R16

One replica meets up to ten other sources. The thief fills each with junk of its own until the real
`Node::admission` refuses: saves, bases and new logs, in each order. No source has heard from another,
which makes its share the largest. The sources' facts, the thief's own offers and the commits then reach
the replica in every order. It must take all that the sources hold, and then a recovery's base and a save.
The numbers of logs and sources are the real ones, and the quota is 128 KiB.

| Theft | Junk | Brought by | States | Runs |
| --- | --- | --- | --- | --- |
| With one rotation | Saves and bases | The thief | 902 | Always |
| With none | Logs | The thief | 44 | Always |
| With none | Saves; or logs | A lying friend | 44 each | Always |
| With one rotation | All three | A lying friend | 5,383 | Wide |
| Two thefts | Saves; bases; or logs | The thief | 1,023; 3,753; 2,090 | Wide |

It fails if a device may use the reserve, if the reserve is two quotas short, or if a recovery has no room
of its own. It failed for three edits to the source: a reserve of 11 bare quotas, shares of logs about
twice as large, and old seats in a recovery's room. It failed on 0.2.0 for a lying friend, which is now shut out. It
still fails for a lying relay or guardian and for a twelfth source, and a test holds it to that.
[room-for-recovery.md](room-for-recovery.md) has why.

## What they do not show

- When a guardian signs, and who may read, are restated: those rules are in `Node`. `tests/node` and the
  simulator's `words` checker tie them to the code.
- Only 3 of 5, one lane, and no wiped disks, compactions or lies in closings. Commits are applied without
  their threshold signatures.
- Progress means that the survivors can finish once they share all that they hold, not in how many wakes.
  The new device is not modelled as choosing its quorum before a guardian is lost.
- The room model has junk of a few sizes. It leaves out the bounds on rows, on the chain and on a node's
  whole disk, and a relay's lower bound as the receiver. It takes the union argument as given: that passing
  on what others took adds nothing.
- The search of two thefts with saves and bases together was stopped at 40 GB of memory.
