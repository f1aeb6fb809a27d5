# Keeping orphans could choose the one that had been replaced

Found by reading. `orphans --keep` saves one orphan of a key again, which ends the others. It chose by their clocks, and within one second it preferred the bulk lane.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A large value and its later delete were both parked, and the value showed again. | A run names no parent that its log already descends from. The one run that had named the large value was lost. | A write lists its device's pending writes of its key in other logs. |
| An edit was parked, the value before it was held, and the device was removed. With the clock set back, the old value was kept. | Held and parked orphans were ranked apart. | `orphans_of` puts those last that a parked one replaces, and the program keeps the first. |

The tests are the last two in `tests/node/repairs/second_copies.rs`. While another log of its device has pending facts, a save now reads its key from the index.

**Given up.** Naming each such write as a parent: that starts a run, with a signature of its own, for each. A counter in each write: that costs every save for the sake of a few.

Saves that an earlier release left pending list nothing of the kind, so there the clock still decides. Both are listed as orphans.
