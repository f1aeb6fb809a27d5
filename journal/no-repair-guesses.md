# No repair guesses what a write replaced

**Decision:** a device writes each pending run of the main lane twice, and a repair mends one copy from the other. Its writes behind a fact that is
gone all the same become orphans. Nothing is saved again unless the app asks. The rule is R14.

## The problem

A fact is stored only with all its ancestors. So one rotten pending save strands every later save of its device, though their rows are sound. 0.7.0 saved
those again, and each copy had to replace exactly what its original had replaced. The rows that say so are the ones that damage takes.

That took 900 lines, and seven files in [bugs/](bugs/) are about it. Five known issues were left. One could not be cured from the stored rows
([copy-did-not-stand-for-its-original.md](bugs/copy-did-not-stand-for-its-original.md)). The plan also held every key in memory: 192 MiB for 200,000 saves, and an
abort in each wake under a cap of 64 MiB.

## Options

| Option | Verdict |
| --- | --- |
| Keep the rescue, and put its plan in rows | Not built. It bounds memory, but the guess stays, and with it the edit that a repair undoes. It needs the same map by key that orphans do, so it saves no code. |
| Orphans alone | Not built. One flipped bit would leave all later saves for the user to keep, and would lose the save that it hit. |
| **A second copy, and orphans for the rest** | Chosen. One fault now costs nothing, where it cost the save that it hit. Two faults in one run, or one in a large value, cost that save and a call. |

The argument for safety is short. A mended run is the signed run itself, so nothing about it is new. An orphan is in no replica's state and replaces
nothing. Keeping it is an ordinary save of what the device then shows. No step needs to know what a parked write had replaced.

## Where the second copy lies

| Option | Verdict |
| --- | --- |
| A file of its own, not synced | Not built. It must be written after the vault, or it holds a run that was never said. It also needs its own scrub, erasure and trimming. |
| A row elsewhere in the tree | Atomic with the save, and scrubbed, moved and erased like any row. But the two rows share the root, and in a small store a leaf. |
| **That row, and a copy of the pages that both could share** | Chosen. Those are the pages that span one fixed key, at most one on each level. They go to `store-tree-border` at each checkpoint, unsynced. A copy counts only if it has the checksum that its parent names. |

A rotten root used to cost a phone its whole store, and now costs nothing. After a power cut the file can be out of date until the next checkpoint or scrub.

The second copy is sealed with the vault's key. That shows that this phone signed the run, which a new key needs to know before it adopts it (R11).
It also makes the two copies differ in every byte. The fault scripts flip *each* occurrence of some bytes, to get past stale pages, so with equal copies they would
model two faults where they mean one. `tools/cases/repairs/orphans-of-a-repair-fit-in-memory.sh` damages both on purpose.

All of it is in `node/home/second_copy.rs` and `store/border.rs`.

## Holes found by attacking the rule

| Hole | Closed by |
| --- | --- |
| A run that was deleted on purpose, such as a base taken back or a save under a genesis that never left, comes back from its second copy. | Making a journal again without damage drops all second copies, and writes them anew from what is held. |
| A mended run lacks an ancestor too. | It is parked like any other row, so it waits or becomes an orphan. |
| The parked write is acknowledged, and the relay has lost what it follows. Keeping it would undo a newer edit. | It counts as pending until the marker is acknowledged. |
| A metered link carries no bulk marker. | Each lane has its own marker, so small writes do not wait for large ones. |
| Another phone's parked write hides this phone's, and is itself lost. | Only a write of the same phone hides one. |
| A kept orphan's rows go, and its facts count as lost again. | The vault notes their positions once settled writes have replaced them all. |
| The rows go at once, and then the missing fact returns without the write that had replaced it. | They stay until the next compaction, and are taken in if the gap fills. |

## What it costs

300 single puts into a draft, counted with `strace` on the store's files. Each figure is from one run.

| Value | Syncs in 0.7.0 | Now | KB written for each put in 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| 200 B | 313 | 313 | 6.6 | 8.4 |
| 2 KB | 317 | 320 | 13.3 | 23.2 |
| 40 KB | 441 | 477 | 140 | 240 |

The second copy has no sync of its own. But it fills the log sooner, so checkpoints come more often.

With both copies of the first of 200,000 pending saves damaged, the rest are listed, kept and acknowledged under a cap of 64 MiB.
The rescue and the legend had 890 lines. The second copy, the border and the parked orphans have about 1,000, so the gain is in what they need not know.

## What is left

- An orphan replaces nothing, so until it is kept its key shows the earlier value first. `status` counts it, and `wait` fails.
- Say that a parked write had replaced another device's pending value, which this device lost too, and that a second gap keeps the write parked. If that value
  returns after the write was kept, both show. Nothing is lost.
- Saves that were pending at the upgrade have one copy until the first wake, since opening must need no room. Then the first 4 MiB of each log get a second. More could stop a phone with little room from sending them.
- `export-stale`, and reads on a phone that has parked orphans, need the catalog's map, which takes room. On a full disk they fail if it has not been made yet. Leaving the map uncommitted did not help:
  any other small change commits it too. Keeping it in memory would cost what the rescue's plan did.
- If the lost run was the only one to order two parked writes of an earlier release in different logs, both are listed, and `orphans --keep` goes by their clocks.
- A large value of 0.6.0 or earlier does not name its parents in its first chunk. So its chunks are held though it is an orphan, and count twice once it is kept.
  Holding them back would need a look ahead over the whole value in each step of a repair.
- A copy that 0.7.0 made twice still counts twice until its key is written. Letting a compaction take the hidden one would also drop what only it dismisses.

## Wrong guesses

- The legend looked needed only for copies. It also told a new key which parked runs were its phone's own. The second copy now shows that.
- The first version found the second copies to drop by reading the first of each log. That met damage as the phone opened. It also read through all the rows whose
  deletion was still in the store's log, 25 MiB in an idle wake. A small row now says where each log's copies start.
- Lacking second copies were written once, and only if the store named them among the lost rows. It cannot always name those, and runs also come back from peers, even after they were reported
  as lost. Now any repair or old folder starts a check, and a position for each log says how far that has come.
- A parked write seemed to need only the parents named in its own branch. But a run leaves out what its log already descends from, and a mended run lies in a branch of its own.
  So a deleted value came back as an orphan. `parked/descent.rs` now follows the parents of all parked runs.
- The first planted bug wrote no second copy, and 100 seeds missed it: the checker excuses the loss of a last copy. `second_copies.rs` checks that the copy exists, and
  the planted bug now leaves it unused.
- Leaving orphans out of the count looked harmless to the older tests. One failed, since an orphan that used not to fit now did.
