# How a write names its device's lost saves

**Not cured.** R5 is unchanged, and `known_issue_a_save_from_a_disk_snapshot_is_not_taken_for_a_lost_one` still shows the loss.

## The problem

A device that loses its data folder remembers the tip of each of its logs, in the vault. Its later writes dismiss every position up to that tip,
so a lost save that turns up undoes no edit or delete (R5). A snapshot of the whole disk signs those positions again. Its new save is acknowledged,
and is then taken for a lost one. Seed 760 of the simulator's kind `repairs` fails this way, and the trace of seed 181 of `edits` fits too.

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
was taken of, so that something must be drawn afresh after each start. It therefore grows with the saves that are pending.

## Options

[naming-lost-saves.patch](naming-lost-saves.patch) has a model, a test of history A on real nodes, and the one line that dismisses no lost save.
In the model one device makes up to five saves, loses its folder once and is put back once, and facts settle in any order. Each rule has about 3,600 states.

| A write dismisses | Promises broken in the model | Notes |
| --- | --- | --- |
| **By position, as today** | 1 | It takes a lost folder and a snapshot of the whole disk. |
| No lost save | 2 | Built. It cures the known issue's test. Of the other 179 node tests that were run, on disks, repairs and losses, 9 fail, the new one among them: deleted and replaced values come back. One lost folder is enough for that. |
| The ancestors of the lost tip, by its hash | 2 | History A brings a deleted value back. That needs only one lost folder, with a save that had not left yet. |
| By position, unless the branch has another hash at the tip's position | 1, 2 and 3 | A shorter branch proves nothing, and a hidden value shows again once its branch grows. |
| The last two lost saves, each by its hash | 2 | The third from last comes back. A larger bound moves the hole. |
| Every lost save, each by its hash | None | The design below. |

Only the second was built on real nodes. Two more were given up on paper:

- **A new log at each start,** with a random number. The program starts once for each command, and a journal's logs are limited.
- **The device saves again** what it finds dismissed by a write that it does not remember. No format changes. But the save can be acknowledged before the device
  hears of that write, and the device may never wake again. It would also bring back a save that the snapshot itself held.

## The design that holds in the model

- For each write that is not yet settled, the vault keeps short hashes of its key and of its fact. They are stored with the tip, before the save can leave.
- After a loss, a write lists the hashes of the lost writes of its key, in a new field after its list of positions. It repeats those of the writes that it replaces.
- A listed write is replaced under the same conditions as today. Stored lists of positions mean what they meant, so old facts reduce as before.

These points are open, and the model covers none of them:

- **The vault grows with pending saves.** At 16 bytes each, 10,000 offline saves add 160 kB. With a bound, a device must refuse further saves or break promise 1 or 2 beyond it.
  The hashes of saves that never turn up must be kept for as long as those can settle.
- **The lists grow too,** with the lost writes of one key, and the room that is kept for a delete is fixed (R16).
- **Saves that were lost before the upgrade** have no hashes, and can only be dismissed by position.
- **Orphans and parked writes are dismissed by position as well.** By the code, a snapshot can use those positions again too. No test shows it. Their device holds them, so it could name them by hash.
- **Three formats change:** the vault's contents, a write's plaintext and the index.

## Wrong guess

The vault already has the hash of the lost tip, so adding it to the list looked like the whole cure. In the known issue's test the lost log has one save, where that would do.
It trades a loss that takes two faults for a wrong answer that takes one.
