# Second copies that are there when they are needed

**Decision:** a write returns only once both of its copies are on disk. The two never share a block of 16 KiB, and are never being written at once.

## The problem

A tester showed two ways to lose hundreds of pending saves to one fault: [a stale copy of the root](bugs/kill-leaves-root-without-copy.md), and
[both headers in one block](bugs/one-16k-block-takes-whole-store.md). So we went through all that a phone keeps twice.

| Kept twice | In 0.8.0 | Now |
| --- | --- | --- |
| The store's header | Both in one block of 16 KiB. The second was not synced. | A third in `store-header`, synced in each checkpoint. |
| The pages that cross the border | In a file, written after the checkpoint, never synced, and emptied by a full disk. | A page of the checkpoint itself. |
| A pending run | In two leaves, which were often neighbours in one block. | Each block of 16 KiB holds pages of one side of the border. |
| The store's log | The second file was not synced, and was skipped on a full disk. Closing left both files unsynced. | Room in both comes first. The second is written after the first is synced, and is then synced. |
| The vault's blob and entries | Sound. | Unchanged. |

## What was tried

| Option | Why not |
| --- | --- |
| Compare the border's file at each opening | A flip between the kill and that opening still loses everything. |
| Sync that file before the header | It needs two slots of any length, a fourth sync, and room on a full disk. A page of the tree has all that for free. |
| The header's copy at block 4 of the tree | Stores of 0.8.0 have a page there. On a full disk they could not move it, so both layouts would have to stay. |
| Blocks of 16 KiB for all pages | A checkpoint would write up to four times as much. |
| Never write beside any live page | Holes could be used only when their whole block is free, so a file could take four times its rows. It was not built. Only the second side has that rule. |
| Keep the second side's blocks in the list of blocks | Stores of 0.8.0 need a walk of the inner pages anyway, so that is the only way now. It reads a seventieth of that side. |

The walk first ran after a released page had left the cache, and so put it back. `behaves_like_an_ordered_map` found that at once.

## What stays

- A copy that a cut tears, or that the vault was just moving as it grew, is made again by the next opening. Damage to the other one before that is a second fault.
- A drive that destroys all 16 KiB around a cut write can take a chunk of a large pending value, which has one copy. That loss is reported.

## Cost

A checkpoint takes three syncs where it took two, and a synced commit of the log two where it took one. A small save or receipt has a redo, and pays that only when the
vault's log is emptied: once in up to 32. An empty store takes 24 KiB, not 12. A commit that has room for one copy fails as full. An opening reads one more file.

The first opening of an earlier store makes one checkpoint, which moves each page of the second side that shares a block. No format's number rises.
