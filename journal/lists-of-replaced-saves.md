# Lists of replaced saves

**Decision:** each pass into a successor lists the hashes of the former saves that it knows to be replaced, and any device ends their copies.

## The problem

Only the device that had replaced a value could tell that another's copy of it was stale. If it had abandoned the former journal or was lost when the copy arrived, the value came back.
Two tests of 0.8.0 showed that. [The first cure](a-successor.md#a-copy-that-arrives-when-its-replacer-is-gone) guessed from the marks' positions, lost a photo, and was taken back.

## Options

| Option | How it was tried | Verdict |
| --- | --- | --- |
| Devices copy in turns, which commits grant | Argued, and not modelled | It needs a new kind of commit, which 0.8.0 cannot follow. A lost founder keeps its turn until guardians remove it, and until then `--partial` could make only orphans. That is the commonest use of `--partial`. |
| `abandon --former` waits for the other devices, or the phone goes on checking after it | Argued | Neither helps if the replacer is lost. |
| A mark ends the copies of its log's earlier positions | Model | It drops one side of a fork. |
| Nothing | Model | A replaced value comes back. |
| Lists of hashes | Model, and built | No value is lost or comes back, though copies need no mark and the replacer checks none that arrives. |

We had rejected such lists before, because each read would have to look in them. It need not: a device looks once for each copy, and writes an ordinary delete that ends it.

## The attacks that broke the first cure

| Attack | Why it fails now |
| --- | --- |
| A mark that does not follow some copies passes over them. | A list says nothing about a save that it does not name. |
| The delete settles, and the value that takes its place does not. | A list descends from its pass's copies, and counts only once it is settled. |
| Each ended key takes a new stream. | All such deletes go into the device's own stream or one side stream. A test ends 41. |

Two more were found by reading. A release names only positions, so a dropped fact is listed only if it is settled, its log has not forked here, and its body is really gone.
And the former identity may be a successor itself, in which a value's twin is hidden but not replaced. Such a twin is not listed.

**A wrong guess.** A device that joins after the successor has compacted a deleted copy seemed able to copy that value again, with `--partial` on a metered link.
We wrote a refusal for that. Its test showed that such a device is still catching up and cannot save, so the refusal went.

On the real code, 250 seeded histories of three devices lost no value and brought none back. They mix edits, metered links, `--partial` and `abandon --former`.
`tests/node/successors_copies/histories.rs` runs the first 24.

## Costs

A list takes 8 bytes for each replaced save or dropped chunk, and stays for good. Each device of a successor with lists opens every write once more, and all of them again for each new list.
Every device reads its genesis once after it opens, to learn whether it is in a successor. No save needs another sync or round trip.

## What is left

A stale copy shows until a device holds both it and the settled list. Lists are in the bulk lane, so a metered link keeps them back. A pass of 0.8.0 has left no list.
