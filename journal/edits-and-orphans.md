# No save vanishes without a word

## The problem

Used from outside, 0.5.0 lost or hid data in five ways and said nothing. Each had a short script or story that showed it.

| Way | Cause |
| --- | --- |
| `wait` said "Everything is acknowledged" over an orphan | It looked at `pending_facts`, which counted only the logs of current seats. |
| 64 overwrites hid the original value | A history had a fixed length, and no way on. |
| An editor that read, synced and saved replaced another device's edit | A write replaces all that its device holds (R5), and not what its user saw. |
| `import` saved half of one version of a file and half of the next | It read once, and checked nothing. |
| A second `recover`, or `create` on a removed phone | Each moved a mark or a pointer, with no effect that anyone could see until later. |

No rule changed. Each cure is in the reads, or in what a call refuses. Options without figures were not built.

## Orphans

| Option | Verdict |
| --- | --- |
| Count every unsettled fact of a seat that has left | Such facts stay for ever, so `wait` would never succeed again after one theft. |
| Count only this phone's own | Another device can hold and show the same orphan, and its `wait` would be as wrong. |
| A mark that dismisses all orphans of a seat | One fact would answer a thief's 10,000. But R5 says that an orphan stays until its key is written, so this needs a new rule. |
| **Count the orphans that a read would show, and orphaned deletes** | It is 0 exactly when the latest view has nothing that a recovery would lose. Writing the key ends one. |

Counting opens each unsettled fact of those seats, so it stops at 256, and remembers in memory how far it found none. A journal with no
such facts pays nothing. `keep_orphan` and `discard_orphan` are ordinary saves. Discarding copies the value that the key had, which
costs its size, and leaves only the preferred one of concurrent values. The others stay in the history.

A second gap showed on the way. What a phone is about to adopt or save again belongs to an old seat, so for a moment it was counted nowhere.
It now counts as pending.

## Histories

A later write of a branch has more ancestors, so each branch is in order, and a page merges them. To go on from a save, each other
branch is bisected for that save's rank. An offset would have been simpler, but it shifts with each new write, and costs all that it skips.

`get` gives a whole history, since it is about one key. A listing keeps 64 values for each key, which bounds its page, and says `more`.

## Conditional saves

The check and the write are one step on the node's thread. A streamed value is checked when it begins, to fail early, and again as it ends.
The versions that a read shows are not quite all that a write replaces: a fact that waits for its data key is an ancestor, and is not
in the index yet. A conditional save is `busy` until it is.

The author's time follows the other fields of the plaintext, so facts of 0.5.0 decode as they are. It costs 5 bytes a save. The device
costs nothing, since a log names its seat.

## Torn files

Comparing a file's length and time before and after misses writes through a memory map, and those within one tick of the clock. So the file is
also read a second time and its hash compared, before the save is finished. A lock would bind only programs that take it. A writer that pauses
halfway still gets its half saved, but that state did exist on the disk.

## Asking to recover again

[orphans.md](orphans.md) made each `recover` move the mark below which saves may be a thief's. The phone cannot tell an honest save from
a thief's, so one call cannot serve both. Now `recover` is refused while it would orphan a save, and says what to do. `disown_pending` moves
the mark. The price is that an owner who takes a phone back from a thief, and ignores the refusal, has the thief's saves repeated.
The test of that theft now calls `disown_pending` first, and asserts the same as before.

A second `accept` still moves the mark, since a phone that is added again has to accept. The orphans that it leaves are now counted.
