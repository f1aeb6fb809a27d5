# A successor copies only firm writes

**Decision:** a pass copies what the settled writes and its own phone's pending ones would show. Any other write becomes an orphan. This changes R20.

## The problem

Another phone's pending write is the owner's in one history and a thief's in the other, and the two look the same. 0.9.0 copied it like any value, and kept the value that it hid by withholding that or taking its copy back.
The tests demanded both outcomes, so each fix reopened the opposite case. Two cases got a removed thief's writes acknowledged in a successor, and eight rows of the known issues came from taking back: its room, its missed commits, its orphans and its order.

## The argument

- **No thief's write counts.** His pending write is firm only if his phone has a seat in the successor, which the owner gives.
- **No acknowledged value is lost.** One that the device knows to be settled is copied. One that it takes for pending is an orphan, unless a later write of the same seat hides it. That is R11's bound too.
- **The owner's write counts once it can be told from a thief's:** when her phone joins, or the write settles. The orphan accounts for nothing, so that pass copies it.

The model is `tests/agreement/succession/firm.rs`. The design's version covered 7,098 orders.

| Option | What it gives |
| --- | --- |
| Copy the write, and set the old value aside, as in 0.9.0 | The model finds that a thief's write changes a value. |
| Make an orphan that accounts for the write, as a value in doubt does | The model finds that a firm write does not count. The first rough build had this bug. |
| Leave the write out | The model finds a write that is dropped unseen. |
| One device copies, and all else becomes orphans | An acknowledged save that the founder had missed would hide behind an older value, and finding the leftovers would still take marks and hashes. Not built. |
| **Copy firm writes, and list the rest** | The model finds nothing. |

**Cost.** If that phone never joins, the owner must run `orphans --keep`. If it joins, the value takes its room twice until a compaction.

## The orphan

| Question | Choice | Why not the other |
| --- | --- | --- |
| What does it name? | The write's hash with each bit inverted | With the true hash, a tally would account for the write, also on a device of 0.9.0. With none, a pass after a compaction would list a discarded orphan again. |
| When does it end? | Once a settled tally or list has the true hash. Lists now have the firm deletes too. | The joiner's pass could end it at once. But it misses an orphan that another device is just writing, so the later look is needed anyway. Hiding it at read time would also hide the values that 0.9.0 has taken back. |
| Where is a delete? | Under a context of its own | 0.9.0 would list it as an empty value, and keep that. |
| What does keeping do? | The save names the write as ended. | Otherwise the joiner would bring it back beside the owner's later edit. As a copy, the kept save could be ended by a list, though it was acknowledged as the owner's. |
| Which writes? | Each seat's last of a key | The key's last alone would let a thief's write hide the owner's. All of them would make an orphan of each autosave. |
| When is it written? | After all copies | A thief's film would take the room of the joiner's own saves. |

**A mark that has passed over a write puts nothing in doubt.** The founder's mark covers the tablet's pending edit, which has no copy. By 0.9.0's rule the tablet would doubt its own edit whenever it lacks one of the founder's facts.
Such a mark ends in a list of grounds, even an empty one. 0.9.0 then reads it as a mark that covers nothing, and so copies its own writes.

## Grounds

A mark descended from the pending facts that it relied on, and so settled a removed thief's writes. [Two cures](lists-of-hashes.md#left-a-successors-pass) had been weighed: holding the mark back, and relying only on settled facts.
A third needs no stored state and no second pass: the mark is written at once, and names those facts. Its readers do the waiting. Lists do the same. Tallies and copies needed no such parents at all.

If a ground becomes an orphan, the mark counts no more, and the owner must run `succeed` again. Before, the mark would have settled that fact.

## The history

Ancestors in the successor say when a copy was made, and clocks [gave wrong answers](bugs/history-calls-the-older-value-latest.md). So a copy carries its original's number of ancestors, in which the writes that it lists by hash count too.
A byte above that falls with each further successor. The rank takes 16 bytes, in the list of ended saves, where 0.9.0 passes over it. Copies of 0.9.0 have none, and come last unless they end one that has.

The copies that no longer show come at the end, so only the last page of a history reads the key's whole index. Before, each page did for a key with a late copy or a value set aside.

## The stored audit

`status` took 0.8 s at 40,000 keys, since the audit lasted only as long as the process. It is now a row, with digests of what it was made from. A wake renews it when the marks have changed, and `status` when anything else has.
Renewing it in each wake after any change would let a thief who saves in the former journal cost a full read each time. `abandon --former` never trusts the row.

## What the simulator found

In 3 of 60 seeds of the kind `repairs`, the first build copied an orphan that lay behind damage. A stale read calls it pending once its journal is no longer the phone's own. The pass now asks for that log's state itself.

## What a tester found

An orphan outlasted the owner's later save of its key, so `orphans --keep` overwrote that save. It now ends as one of R11 does, once that save is settled.
The lists of 0.9.0 name no deletes, so an orphaned delete stayed after its phone had joined. A device that keeps the former journal now ends it once the delete is firm there.
A kept orphan [hid its phone's later edit](bugs/kept-orphan-hides-its-phones-later-edit.md).

## Earlier releases

What 0.9.0 has copied or set aside stays so: it may be the only copy. A value that it had withheld is firm and has no copy, so the next pass copies it beside the pending edit. `old-succession-carries-on` runs each stage on the released program.
