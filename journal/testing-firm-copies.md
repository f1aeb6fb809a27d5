# Testing firm copies

[The rule](firm-writes.md) was read for ways to lose an acknowledged save, hide a later value, show a thief's write, or stall. Each suspected order then ran on real programs as separate processes.
Ten scripts failed, for seven causes. Each passes without its trigger. None made a pass lose an acknowledged value, but in four of them `orphans --keep` undoes a later save. The undone value stays in the history.

## Cured: a pass did not see riders

A write lists up to 38 of the pending writes that it replaces, and names the others in [riders](lists-of-hashes.md). Reads heeded those, but a pass looked only at descent and the list.

- After 45 autosaves on a tablet and one edit on the phone, the seventh draft became an orphan. Keeping it replaced the edit.
- If the founder had copied an early draft, the joiner's edit did not end that copy. The draft showed first, for good.

**Fix.** Both places in `judging.rs` now ask one function, which also looks for a rider. The cases are `rider-leaves-orphan-of-replaced-draft` and `rider-leaves-replaced-copy-showing`.

## Cured: an orphan outlasted the owner's later save

An ordinary orphan ends when its key is written. A successor's stands under another key, and did not. So `orphans --keep` put an older value over her acknowledged save, or deleted that. 0.9.0 passed.
[It now ends once that save is settled](firm-writes.md#what-a-tester-found). The test `the_owners_later_save_ends_an_orphan_and_spares_no_copy` has the script's order, and takes its place.

## What stays open

All four [have been cured since](kept-orphans-are-copies.md), the rename [with the batches](batches-that-stay-whole.md).
These ran before that cure, which also ends an orphaned delete where the former journal shows it to be firm. In the two cases of deletes no upgraded device can see that, but they have not run since. A kept orphan that hid its phone's later edit [has been cured since](bugs/kept-orphan-hides-its-phones-later-edit.md).

| What goes wrong | Cause | On 0.9.0 | A cure to try |
| --- | --- | --- | --- |
| The orphan of a delete stays after its phone has joined, or is made though the founder had brought it. Keeping it deletes that phone's later value. | It ends by a list, and the lists of 0.9.0 have no deletes. The founder's mark makes it firm only for a device that holds the very fact which the mark names. | No such orphans | End it once a settled mark of its own phone names a later position in its log. |
| A joiner's pending film of 5 MB never shows in a quota of 8 MB. `succeed` and `--keep` are full, `wait` does not end, and `abandon --former` is refused. | The founder's orphan has taken the room, and ends only after the copy. | Passes | Let a copy or a kept save name the orphan's chunks. |
| A renamed film has neither name, if the new one does not fit or waits for an unmetered link. | A pass ends the old name first and in the main lane, to make room. It does not know a batch. The former journal and the history still have the film. | No batches | A delete that is bound to its batch's puts follows their copies. |
| A joiner on 0.9.0 copies a thief's pending edit over the acknowledged value, though the owner has discarded its orphan. | It follows its own rule, and no list of the founder's names that write. | The old rule | List a discarded write as replaced for such a joiner, or seat only upgraded devices. |

## What held

- Puts and deletes that settled after the pass, with their orphans kept, discarded or left. Each counted once, and no later save was undone. The stored audit changed with the wake that brought the receipts, and `abandon --former` was refused until the copies were acknowledged. That is the case `kept-or-discarded-orphan-turns-firm`.
- A founder that upgrades while 0.9.0 withholds two values. `abandon --former` is refused until it has run `succeed`. Once the other device has joined on 0.9.0, both show the edit and the delete.
- A thief's pending film that does not fit beside the firm values. `succeed` is refused, as on 0.9.0, and works once the owner has deleted that key.

**A wrong guess.** A metered joiner's own rename was expected to split too. Its script passed, probably because such a device gets no mark and so ends no copy that it has not seen.

**Not tried:** a pass of 0.9.0 that is killed midway, a compaction between keeping an orphan and the join, a further successor, forked logs and damage.
