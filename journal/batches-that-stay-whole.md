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
Batches that share a key are one group, so a value that was renamed twice moves once. A group of over 256 keys or 128 MiB falls back too.

The founder's first pass makes no groups. It replaces nothing, and an app that keeps an index in each batch would tie all its data into one.
Until its mark is acknowledged, the successor lacks large values whether or not they were renamed, and the former identity is kept.

## A new seat

A phone that was seated afresh saved its batch again key by key, so another device could show a caption without its photo. Seed 54100090 of `hostile --kind batches` found that.
It now saves the batch's last words as one batch. Only if their lists have outgrown a run does it go key by key, with the deletes behind the puts.

**Not built.** A copied batch has no marks and spares nothing, so a second successor, or a save in the first, treats its keys one by one. The former journal has the batch until the copies are acknowledged.
