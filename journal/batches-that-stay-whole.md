# A batch stays whole under another device's save, and in a successor

**Decision:** a write spares the value that a pending batch has deleted, and a pass brings a batch as one run. This changes R1 and R20.

## Another device's save under the old name

Ann's phone renames a photo, which waits in the bulk lane. Her tablet shows the rename, and saves a note under the old name. The note is acknowledged first.
It had replaced the photo too, by descent or by its list, so a recovery had the photo under neither name. The same holds for a small value, if the batch never reaches the guardians.

The row said that this must stay, because no save may wait for another device's. But the note need not wait. It must only not replace what its device never showed.

| Option | Why not |
| --- | --- |
| The note descends from the batch, or is refused. | The batch may be a thief's, who could then settle his log or block a key. |
| The note does not list the photo. | It descends from a small value, and from a large one below a base. |
| The note goes into a side stream that descends from nothing. | Readers need no change. But the photo would come first, having more ancestors, and a key with over 38 writes must descend anyway. A streamed value cannot change its log. |
| The note's device saves the photo again. | It takes the room and the upload, and the note would wait for those. |
| **The note says that it spares the photo until that batch.** | Chosen. |

The batch's delete makes the entry, since it knows what it replaces. A later write copies it from the current writes, so nobody walks the history. It takes about 90 bytes while the batch is pending.
The entry names the batch by a hash, because a position could be another fork's. A read, a pass and a survey ask one function.

The model is `tests/agreement/spared.rs`: five writes, each of which holds any of the earlier ones, in every view.

| A write | The model finds |
| --- | --- |
| Never spares, as before | The photo is lost. |
| Spares if any write that it holds does | A photo that somebody has saved over returns. |
| **Spares while each current write does** | Nothing |

**Cost.** If the batch never settles, the old name has two values until its next save. That is also so if the batch was a thief's.
If the renaming phone gets a new seat first, it saves the put again and not the delete, so the photo has both names.
A put in a batch spares nothing: whoever edits its value has seen that the old one is replaced.

## A successor

A pass went key by key, with the deletes first and in the main lane. So the old name went while the new one had no room, or waited for an unmetered link.

| Option | What it gives |
| --- | --- |
| Write such ends last, behind all copies. | Never neither name, but both for as long as a later film waits. A batch of puts is still parted. |
| Leave such ends to the pass's list. | The same, until the list is acknowledged, and on the renaming phone too. |
| **Copy a batch's keys as one run, and fall back on the list.** | One name all along, unless a key has values side by side. Those go into different logs. |

Only deletes said that they were of a batch, by listing the fact before them. That entry also kept a replaced delete from any compaction for as long as the renamed value lived. Each write of a batch now has a mark of 7 bytes.
Batches that share a key are one group, so a value that was renamed twice moves once. At first, a group of over 256 keys or 128 MiB fell back too.

### The copy of a batch is a batch

At first that run was no batch in the successor, and three things went wrong. Now every pass writes it with the notes of any batch, which one type makes for both (`Notes`).

| What went wrong | Why | Now |
| --- | --- | --- |
| A save under the old name settled first, and the film had no settled name. | The end spared nothing. | It spares the copies that it ends, and their twins, since a replaced twin ends the others. |
| The founder had a note acknowledged without its photo. | Its first pass made no groups, for fear that an app's index would tie all its data into one. | It makes groups like any pass. One that is too large is treated as it is there. |
| A rename to a name that was taken showed both names. | The run could only go into the device's own stream, where it would have replaced the other value. | It goes into the first stream in which it replaces nothing that must stay. An end names its copies, and needs no descent. |

Two places took an empty list for the sign of a pass's write, and now pass over notes. An end that spares stays only while it is pending: if it stayed for good, renames back and forth would use up the side streams.
A new seat repeats no part of a copied batch, since the next pass redoes it.

**Cost.** Small values wait with the large ones of their group, and the founder signs a run for each group. These are single runs of `succeed` in the tests' world, on a busy machine:

| The former journal has n times | n = 2,000 | n = 8,000 |
| --- | --- | --- |
| Two plain puts | 0.17 s | 0.69 s |
| A batch of two puts | 0.35 s | 1.40 s |
| A batch of a put and one shared index, which then fell back | 0.10 s | 0.42 s |

### The latest batch goes first

An app that keeps an index ties all its batches into one group, so the fall-back was its usual case. A tester found two more ways into it:

- Replicas join neighbouring runs under the last signature. A pass took such a run for one batch, so a key with two values parted every batch beside it. A repair, for its part, overlooked a batch that had travelled with its last chunk. Each mark now says how many writes of its batch are left.
- A group with over 128 KiB of small values was cut into runs wherever one was full.

| Option | Why not |
| --- | --- |
| Copy the batches in their order. | A key has only its last value copied, so the earlier batches would lack theirs. |
| Readers take no copy of a batch until the pass's mark is in their view. | If the founder is lost before its last film is uploaded, a recovery shows nothing of an app that uses batches, though the guardians hold nearly all. To list that as orphans, reads, save states, `changes`, surveys and spares would each need a second meaning of "settled". Argued only. |
| Such reads fail until then. | They would fail for good after that recovery. |
| Put all of a key's values into the run, each sparing the one before for good. | Once the last is ended and released, nothing spares the others, and 0.9.0 would compact them at once. Argued only. |
| **Copy the latest batch first, and have each earlier one descend from whatever has replaced a part of it.** | Chosen for a group that is not one run. No reader changes. |

No write of a batch then shows before each of its other keys has its last value. An index can show before the entries of earlier batches, as it can when another device's batch is pending. A note that needs no photo stays in the main lane.

A rename still goes with the earlier renames of its names, which can close a circle, and all of that is one run. A random story found this at its ninth seed. Ends whose puts have gone ahead get a blank fact before them, until which they spare their copies.
With that, 250 stories of a founder and 250 of a joiner showed no part of a batch. Each has one view, that of metered guardians. In 300 more, two devices made concurrent batches, and the successor ended with just their last values.

These are single runs of `succeed` in the tests' world on a busy machine, before circles were joined:

| The former journal has n times | n = 2,000 | n = 8,000 |
| --- | --- | --- |
| A batch of two puts | 0.40 s | 1.59 s |
| A batch of a put and one shared index | 0.30 s | 1.12 s |
| The same, where each batch also replaces the put of the last | 0.48 s | 2.05 s |

So an app with an index pays a signature for each batch, and nearly three times the time. The pass also remembers each such key until it ends.

**Left.** No order of runs can keep every batch whole. Say that one batch has put x and y, a second has replaced y and put z, and a third has replaced z and put x beside the first. The first x must not show without the second x, and yet can neither share its log nor descend from it.
So only a reader's rule could end this. These still part a batch while it is copied:

- A key has several values, a value in doubt, or another device's pending copy. If it has several values, they go first, and the rest of each batch follows them.
- Renames that share names pass one run.
- A batch would descend from a value of the successor's own, which its copy must leave standing.
- A batch has only deletes, and so no mark.
- A further successor does not know which of these runs needed which.

## A new seat

A phone that was seated afresh saved its batch again key by key, so another device could show a caption without its photo. Seed 54100090 of `hostile --kind batches` found that.
It now saves the batch's last words as one batch. Only if their lists have outgrown a run does it go key by key, with the deletes behind the puts.
