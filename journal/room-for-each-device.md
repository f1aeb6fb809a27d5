# Room for each device

**Decision:** holders reserve room for a device when it gets its seat. Past the journal's quota, they still take a run if its own seat's facts stay within an **allotment**.
That is a little more than a device ever signs. Devices check what they checked before, so no save is refused or delayed that was not before.

## The problem

A device checked a save against what it held, and a holder against what the holder held. Two offline devices could each fill the quota, and holders took 9/8 of it.
The rest stayed pending until a compaction, 30 to 118 days after the owner had deleted something. A delete behind such a save stayed pending too. It needs no offline
device: a metered one never fetches the others' photos, and so never counts them. `tests/node/space/together.rs` shows both.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| More slack | Each offline device can use all that is free, so no slack under 7 quotas is enough. Shared, it would all be open to a thief with one seat. |
| Each device gets a fixed part of the quota | A main phone could use only an eighth. And a sleeper does not know that devices were added, so it takes too much. |
| Signed grants of the free room | With three devices none could save a value of 128 MiB offline in an empty journal. A tablet in a drawer ties up its part, so the phone answers `busy` with half of the quota free. A snapshot spends a grant twice, and a device of 0.8.0 heeds none. It frees no home that is stuck. |
| A bound on each device's pending bytes | A metered device passes it in small steps. It also has to be below the largest value. |
| A window of unsettled bytes at each holder | Guardians fill theirs with different facts, and then nothing settles. |
| **An allotment for each seat** | Chosen. The one thing that a device always knows is what it has written itself. |

## The argument (R16)

A device signs a put only while all that it holds, with its own facts, is within a quota. Beyond that it signs 3/16 of a quota of deletes, and after a recovery 3/8 more.
So holders allow a seat 9/8 of a quota in its lanes, and a quarter in its spare logs, each with 3/8 more after a recovery. Neither depends on another seat, on the order in which facts
arrive, or on who is a device by then. The device now also counts the parents of what it signs past the quota, as holders do.

Nothing is discarded, so R2, R9 and R10 are unchanged. A thief can fill allotments, so the reserve holds those of all 11 sources. With one seat he gains a quarter of a quota. For more he needs a commit for each seat.
All allotments stop at rows of 9 quotas. He could reach 8 before, with tiny facts after a removal, so the most that he can put on a guardian's disk rises only from 25.1 to 27.9 GiB. A relay's bound is unchanged.

In `journal/tests/models/room.rs` the thief now fills the logs of every seat. Every take-over and base fits. A reserve that is two quotas short still fails, and so does a twelfth source.

A seat's weight is not in the summary. It is added up when the journal first passes its quota, kept in a row, and added up again after a compaction. So no stored format changes.

## What it costs

- Honest devices can together leave up to 8 quotas on a guardian. All then answer `full` until the journal is under one quota again.
- A thief who gets seven more seats reaches that worst case with large facts too, where he needed millions of tiny ones.
- A holder reads one seat's facts once when the journal passes its quota, and again after each compaction while it stays there.

## What is left

A save can still wait for room, with `sync` answering `full`, in these cases. The spare log stays for them.

- Holders run 0.8.0, have a lower quota than the device, or are at the end of their disks.
- A device is put back from a snapshot of its whole disk, and its two forks together pass its allotment.
- The rows pass 9 quotas. That takes all eight devices, or about five with only tiny values, each filling the whole quota unheard.
