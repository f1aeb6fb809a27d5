# A removal goes first

**Decision:** the removal of another device moves to the front of its device's queue.

## The problem

A device proposed one operation at a time, in order. A compaction or guardian change waits for people, so a removal behind one
waited too. A week later, the stolen device's saves were still being acknowledged.

## Options

Cancelling what is in the way loses the owner's guardian change, and guardians who hold it may commit it anyway. Proposing all
queued operations at once would use up the device's four proposals of an epoch. So only the order changes. The operation that was
passed loses the epoch and is proposed again, with new yeses, as after any other commit.

## What else was in the way

| Case | Cure |
| --- | --- |
| Sixteen operations are queued. | A removal may go past that bound. |
| Four cancelled guardian changes have used up the device's proposals. | The last proposal of an epoch never waits for people. A rotation takes its place, and ends the epoch. |
| The guardian change that was passed gets its yeses and wins. R9 refused every loser of an older generation. | A removal is proposed again. |
| The device to remove is still queued to be added. | That operation moves with it. Otherwise the removal would be refused, and the device then seated. |

A device's removal of itself keeps its place, or it would end all that was queued before it.

The change to R9 is only about what a device proposes next. A new proposal on a new prior state is something that any device could
always make, and that the model of agreement already allows. `tests/node/removals.rs` has a test for each row.
