# A sleeper sees one state, or is told that it does not

**Decision:** while a device lacks the heads of a release, another device's write may end a value there only if it proves that no missed batch has moved that value. Otherwise reads of that key answer `busy`. The code is in `values/torn.rs`.

## The problem

A device that has slept through a compaction gets replaced writes without their bodies, and large replacements perhaps much later. A body that is gone names no key.
If a whole rename is gone, and the old name has a later note, the value has neither name.

The first cure had each write note its key's last move, and waited if that had come without its body. Silence meant "no move". Testers found three stories in which a write is silent, and reading found two more:

- An earlier release wrote the note.
- The rename came after the note had been indexed.
- A successor's copy has no notes.
- A long list dropped some notes.
- The writer had joined after the compaction, so it could spare nothing, and the large rename had not come at all.

## The rule

**Silence proves nothing.** A write without notes counts as a move itself, so each later write of its key has at least one note. A write notes all its key's moves or none.
A reader takes a write's word only if it has notes, and holds the body of each noted move that the ended value did not know.

A spare ends its value only once the batch has come with its body, or with what replaced it. Until then the photo keeps its old name beside the note, as on any device that lacks the rename.

## Options

These were argued against the cases, and only the last was built.

| Option | Why not |
| --- | --- |
| Wait whenever any fact has come without its body. | It stops every metered sleeper. `whole-batch-stops-metered-tablets-reads` forbids that. |
| Drop the notes, and wait whenever a value that shows is replaced. | Nearly every sleeper has one edited note. |
| A compaction keeps a batch's delete until a later write notes it. | An earlier release may plan the compaction. |
| A compaction says whether it names any batch. | Its terms have no spare bit that a guardian of 0.9.0 would accept. |
| A compaction keeps small writes that only large ones replace. | Deleted data would stay, and a wake that is cut short still tears the view. |
| Show the last whole view meanwhile. | A save would then end values that never showed. |
| **Silence proves nothing.** | |

## A wrong guess

A test of the late rename had passed, so that story was thought to be ruled out. Its loop never ran: the helper that put the phones online had already finished the wake. It now steps frame by frame, and fails without the fix.

## Narrowed to one key

At first such a write stopped all reads, and that was counted as a cost. A tester showed that one edit from before the upgrade is enough.

| Option | Verdict |
| --- | --- |
| Only that key waits, and each read that would show it. | Built. All other keys show what they would without that write. |
| A write without notes needs none if no release names a fact between it and the value. | Built. The device then holds each batch that its writer can have known, unless the write lists a later one. |
| Look only at releases that lack their heads. | A rename's replacement may itself be dropped by a later release. |
| Fetch the heads over the metered link. | That may be any number of films. |

A batch that has lost a part still stops all reads, since the lost part names no key.

## Cost

- About 8 bytes in each write that replaces another, unless the identity has only ever had one device that saved notes. A key that earlier releases wrote in several logs takes that for each, up to eight.
- A metered sleeper answers `busy` for a key until it has an unmetered link, if a successor's copy has replaced its value meanwhile, or an earlier release has after a save that was dropped. So it does for a key with moves in over eight logs.
- While a release is open, indexing reads each written key. A first copy does not.
