# One set of ties carries writes over

**Decision:** a new seat, a kept orphan and a successor order their writes by one search, in `owner/carry/ties.rs`. This changes how R11 and R20 keep R1.

## The problem

All three bring only each key's last word. Each had its own idea of a batch, and testers broke all three in one morning: half a batch was acknowledged, or a renamed film had no name.
The shortest story is a rename and then a note under the old name. The note is all that is left of the delete, and it looked like any note.

## The rule

- A word needs its own batch, and each batch that has moved a value which it ends.
- A batch needs the words that have come of its writes, and each batch that has moved one of its values on.
- What needs each other is one run. Any other need is met by descent. If a need cannot be met, a new seat leaves the word an orphan, and keeping it is a conflict.
- A word that ends a moved value **vacates** its key. A later save leaves that value to it, as to a batch's delete.
- Ends name originals, held or not, also those of the phone's own copies.

## Options

A coarse model, which came first and is not kept here, had three keys and up to three saves, and judged every view. It was of the rules, not of this code, and it tied keys both ways.

| Option | Views | The model finds |
| --- | --- | --- |
| A new seat, as it was | 230,124 | Half a batch in 63,488, and no name in 2,026 |
| Tied keys as one batch | 159,696 | No name in 177, after an edit |
| **That, and the word vacates** | 159,696 | Nothing |
| A pass, as it was | 2,346,926 | Half a batch in 395,792, no name in 14,380, and replaced values in 124,350 |
| A pass counts whole or not at all | 3,165,104 | No name in 8,128, replaced values in 148,884, and notes wait for any film |
| Batched keys count with the pass's mark, vacate, and name originals | 3,165,104 | Nothing |

The last row is not what was built. It needs a second meaning of "settled" in every reader, and a founder that is lost before its mark would leave nothing of an app that uses batches. Runs that descend from each other change no reader. They leave the cases under "Left".

These were only argued:

| Option | Why not |
| --- | --- |
| Repeat the whole history, batch by batch. | It uploads replaced films again. The first repeat of a key dismisses its later orphans, so a full journal in the middle would lose those. |
| Tie all keys that share a batch. | An index ties all of an app's batches, and no run holds them. |
| A word needs every batch that has vacated its key. | This was the first build. Writing a draft and renaming it, 600 times, ties all 600. Only the first of them moves a value that anyone else has. |
| Each put of a batch protects what it replaces. | A metered device would show two values of an index after any edit that follows a photo. So `apply` looks whether the old value is among the batch's puts. |
| Write the delete too, before the put. | It needs no new note, but doubles the lists, and a swap has no put to come first. |
| Keeping an orphan keeps all that it needs. | The later orphan of a key may be a thief's. So it must be chosen too, or be decided first. At first, batches that need each other were kept unasked, but a thief can tie his to any rename. Now only an orphan's own batch and earlier ones are, and only where no newer value stands. |
| Discarding one orphan discards its batch. | It ends what the owner has not named. Instead the old name cannot be kept once the new one is gone. |
| Order several values by padding their ancestors. | Two batches can have opposite orders in two keys. A note of each copy's turn is exact. |
| A successor adopts the former's signed facts. | It would end this kind of bug, but needs a new wire version and a model first. |

A program that keeps each listed orphan in turn would now meet a conflict at the second of a batch. So that call returns the save which has kept it, if the key still has that.

## Cost

These are single runs in the tests' world, in CPU time on a busy machine. Each has 4,000 batches, and takes 4 to 7 times as long as 1,000.

| Each batch | A new seat | `succeed` | `succeed`, if they are another device's pending ones |
| --- | --- | --- | --- |
| Two puts | 1.5 s | 1.6 s | 4.9 s |
| A put and a shared index | 1.3 s | 1.1 s | 2.0 s |
| That, and it moves a put of the last | 2.3 s | 1.1 s | 3.3 s |
| A rename of one draft's name | 1.6 s | 1.6 s | 2.9 s |

At first the third row did not end within two minutes for 1,000 pending batches: each orphan's ties followed every later move. They now follow only the values that this orphan ends.

## A tally that fails in a full successor

A review suspected that this loses what keeps deleted copies from returning. It does not: no compaction names a copy before a settled tally has it, and the next survey tallies what a pass has left.
`a_copy_from_a_pass_that_was_cut_short_stays_deleted_after_a_compaction` shows that. The code now says so.

## Later changes

- Keeping ends only the values of an unchosen key that its orphan [knew of](bugs/keeping-ends-concurrent-edit-in-successor.md).
- Small values that no run holds [go ahead as chunks](bugs/rotated-notes-can-never-be-kept.md).
- A word [goes on sparing](bugs/kept-note-ends-film-in-successor.md) a value whose rename never came.
- A chain of renames [is split](bugs/successor-parts-chain-of-renames.md) if no run holds it, and a batch follows its value in doubt.
- Notes follow [a stand-in](bugs/reseated-notes-wait-for-a-photo.md) for their index.

## Left

- A successor still parts a group that has inherited doubts, more than 256 keys or 128 MiB after it is split, or no side stream in which it replaces nothing. A moved value then keeps its old name until the pass's list, so it always has one.
- A new seat leaves a group of over 512 keys as orphans, and keeping it is refused. That takes renames which each use the name that the last has freed. The values can be read and saved by hand.
- A group that goes behind another is tied to it only by descent. If those are carried over once more, that tie is not seen. A pass then leaves such a key's ends to its list.
- Orphans that 1f96463d has set aside have no ties, and are kept key by key.
