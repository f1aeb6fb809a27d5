# A kept orphan is a copy, and what else a successor's orphans needed

**Decision:** a kept orphan is a copy of its write, unless its key has changed since the orphan was made. This changes R20.

## A kept orphan and its phone's later edit

[The first cure](bugs/kept-orphan-hides-its-phones-later-edit.md) had the joiner's pass replace the kept value. That failed whenever the pass had not heard of it or could not descend from it, and after a compaction.
Copies have none of those problems: they end by name, in any order, and a list catches the late ones. The one objection to making the kept value a copy was that the owner may keep it over the later edit, and then lose both.

So the save must know whether it replaces anything that may have replaced its write.

| Option | Why not |
| --- | --- |
| The edit's copy names the write, and a save that sees this is no copy. | A copy names at most 60, and a third device's may name none. Each gap would lose the key's value. |
| Readers hide the kept value behind a concurrent write that names its original. | It would show again once that write is replaced, and the survey must agree. |
| Compare ranks. | A concurrent value with more ancestors passes for a later edit. |
| A review deletes the kept value by its hash. | A second duty, which must wait for receipts, and which 0.9.0 does not heed. |
| **The orphan notes a digest of what its key showed.** | Chosen. Any doubt makes a plain save, which at worst stands beside the edit. |

The digest is left out unless the pass holds all that the successor has of that key as firm, and all that those writes list. Then nothing that shows can have replaced the orphan's write.
Devices of 0.9.0 end such a copy like any other. The model is `tests/agreement/succession/kept.rs`, which now lets either device miss the other's write, and so refutes the first cure.

If the key has changed, the kept value stays beside a later edit that the owner had not seen. She has then chosen it over other values, so it is her save, and concurrent with that edit.

## Room for a value that is an orphan already

| Option | Why not |
| --- | --- |
| The copy names the orphan's chunks. | Those are in another device's log. 0.9.0 could not read it, and each reader, repair and survey takes chunks to be of their own log. |
| No orphan unless the value fits twice. | The owner could not even read it in the successor. |
| Only the copy may use its seat's allotment. | The journal is then past its quota, and refuses every note until a compaction. |
| **Saves may pass the quota by as much as such orphans take.** | Chosen. Holders keep a quota for each seat anyway, so a thief gains nothing. An orphan gets no such room. |

It is looked up only when a save would be refused. The device that made the orphan has it in its own allotment, so keeping a large one there can still answer `full`.

## Passes of 0.9.0

**Its deletes.** Its lists have none, so their orphans stayed. A settled mark of that phone which reaches the delete's position now ends the orphan, or prevents it.
A position proves nothing in a forked log, so this never makes the delete firm. At worst a value stays that a fork had deleted.

**A thief's edit.** That program cannot be changed, and copies any pending write. Listing a discarded write as replaced would cover neither an orphan that is still undecided nor a delete.
So a phone of 0.9.0 is not seated once another phone's write has become an orphan. With only its own among them it still joins.
Refusing every such phone would also cover the writes that only it has heard of, but would stop each succession with a tablet that has not upgraded. That rest is among the limits of trust.

## A guardian's note that lists have begun

It was a row, and a device's letter goes with its seat, so three wiped guardians gave a phone of 0.9.0 its keys. The note is now in the vault.
A new field would have needed a frozen copy of the layout of 0.8.0 and of its log. The flag `retired` was a byte of 0 or 1, so the note is that byte's second bit.
Keeping back the keys unless a guardian knows that lists have not begun needs no vault. But it would stop recoveries of identities in which no device has upgraded.
