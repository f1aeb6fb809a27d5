# How a write names its device's lost saves

**Decision:** each write carries a random name of its sitting, and lists name sittings where they named positions. The rule is R5, and the code is `node/home/stretches.rs`.

## The problem

A device that loses its data folder remembers the tip of each of its logs, in the vault. In 0.7.0 its later writes dismiss every position up to that tip,
so a lost save that turns up undoes no edit or delete (R5). A snapshot of the whole disk signs those positions again. Its new save is acknowledged,
and is then taken for a lost one. Seeds 760 and 6200232 of the simulator's kind `repairs` failed this way.

A cure has to keep three promises:

1. A write hides only what its author made or saw.
2. A lost save stays replaced, also when it turns up without the saves after it.
3. What was hidden stays hidden.

## The tip is not enough

Take two histories. In both, the device loses a log of two saves, whose second nobody ever receives, and then makes the write W.

| | Position 1, as the replicas get it | W must |
| --- | --- | --- |
| A | The lost save | replace it, by promise 2 |
| B | A new save, which the device made after it was put back | leave it, by promise 1 |

W has the same position and an opaque hash in both, and only the missing second save links that hash to position 1. So no reducer can tell A from B.
W has to carry something about each lost save, and only the vault survives to tell it. The snapshot shares every secret and counter with the device that it
was taken of, so that something must be drawn afresh after each start. It therefore grows with the starts that have pending saves, and no rule keeps all three promises in bounded room.

## The first options

[naming-lost-saves.patch](naming-lost-saves.patch) has a model, a test of history A on real nodes, and the one line that dismisses no lost save.
In the model one device makes up to five saves, loses its folder once and is put back once, and facts settle in any order. Each rule has about 3,600 states.

| A write dismisses | Promises broken in the model | Notes |
| --- | --- | --- |
| By position, as in 0.7.0 | 1 | It takes a lost folder and a snapshot of the whole disk. |
| No lost save | 2 | Built. It cures the known issue's test. Of the other 179 node tests that were run, on disks, repairs and losses, 9 fail, the new one among them: deleted and replaced values come back. One lost folder is enough for that. |
| The ancestors of the lost tip, by its hash | 2 | History A brings a deleted value back. That needs only one lost folder, with a save that had not left yet. |
| By position, unless the branch has another hash at the tip's position | 1, 2 and 3 | A shorter branch proves nothing, and a hidden value shows again once its branch grows. |
| The last two lost saves, each by its hash | 2 | The third from last comes back. A larger bound moves the hole. |
| Every lost save, each by its hash | None | Not built. The vault is written whole at each save, and would grow by 16 bytes with each: 3.2 MB for an import of 200,000. A write's list would grow too, past the 2 KiB that a full journal keeps for a delete. |

Only the second was built on real nodes. Two more were given up on paper:

- **A new log at each start,** with a random number. The program starts once for each command, and a journal's logs are limited.
- **The device saves again** what it finds dismissed by a write that it does not remember. No format changes. But the save can be acknowledged before the device
  hears of that write, and the device may never wake again. It would also bring back a save that the snapshot itself held.

## The chosen rule

A snapshot can only begin to differ at a start. So it is enough to name the starts, or *sittings*, and an import of any size takes one entry.

- A write carries 3 random bytes for its sitting. With its clock they are its *imprint*.
- A *stretch* names a log, a range of positions, a sitting and a range of times. Lists are made of stretches, for orphans and parked writes too. Tests showed that a snapshot's save was taken for those as well.
- The vault keeps a stretch for each sitting with unsettled writes, in the write that stores the tip anyway. One of 64 bits for each key spares most other keys from listing it.
- A position in a stored list covers only writes without an imprint. So old facts reduce as they did, and hide no new one. Saves that an earlier release made are still dismissed that way.
- The vault and each list tell 32 sittings apart. Beyond that the oldest are joined into one stretch for any sitting, which keeps their positions and times.

| Cost | |
| --- | --- |
| Each write | 4 bytes, and one hash of its key. No sync. |
| The vault | About 25 bytes for each sitting with unsettled writes, so under 1 KB. |
| A write after a loss | 6 bytes for each lost log, and about 18 for each lost sitting that may have written its key. |

`node/home/stretches/model.rs` drives the production lists through five saves, any starts, one lost folder and one snapshot: 3,054 states.

| Rule | Clock | Promises broken |
| --- | --- | --- |
| **Sittings, within the bound** | Stands still | None |
| **Sittings, past the bound** | Goes on | 1, but only for an earlier save of the same phone that a snapshot made it forget. The write does come after that. |
| The same | Stands still | 1 |
| No imprint, or sittings that the vault counts | Stands still | 1 |
| Past the bound, drop the oldest | Goes on | 2 |

The simulator's kind `repairs` missed the planted bug `snapshot-passes-for-lost` on 1,000 seeds, and on the two that had failed: each write now has other bytes. So the kind `snapshots` plays these
faults in order. It catches the planted bug on 10 of its first 60 seeds, and its first 300 pass without it.

## What is left

Some bound must break promise 1 or 2, or refuse saves. Dropping the oldest sitting brings a deleted value back after one lost folder. Refusing would stop a draft, which has nobody to acknowledge it.
Showing the joined sittings' saves beside the later write, as a conflict, is the same as dropping them.
Joining needs all of these at once to hide a save: over 32 sittings with pending saves, their loss, a snapshot from before, the same key, and a clock that is set back into the time of the joined sittings.
It was [cured later](bugs/joined-stretch-hid-a-later-save.md), by refusing some saves.

## Wrong guess

The vault already has the hash of the lost tip, so adding it to the list looked like the whole cure. In the known issue's test the lost log has one save, where that would do.
It trades a loss that takes two faults for a wrong answer that takes one.
