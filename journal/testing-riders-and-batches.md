# Testing riders, batches and the listing of what is pending

Somebody who had written none of [the lists of hashes](lists-of-hashes.md), [batches](batches.md) or [the honest answers](honest-answers.md) read them for a way to lose a value, and scripted each order on the real programs.
Each find below failed there, and passed with its trigger left out. The cases of the fixed ones are in `tools/cases/batches/` and `tools/cases/upgrades/`.

## Fixed

| Case | What went wrong | Cause | Cure |
| --- | --- | --- | --- |
| `reused-name-loses-renamed-photo` | A photo was renamed on a metered link, and a note saved under its old name. A recovery had the photo under neither. | The note went into the main lane, and listed the acknowledged photo as well as the pending delete. | A write of a key that a pending batch has deleted goes behind that batch, in the bulk lane. |
| `reseated-phone-repeats-half-a-rename` | Under a new seat, a rename's delete was saved again and its put was not. The acknowledged value was gone. | Another device had written the new name meanwhile, and each key was judged alone. | A batch's delete is saved again only if all its puts were. Otherwise it stays an orphan. |
| `refused-delete-takes-room-for-deletes` | After one refused delete, a full journal refused all deletes, also once the drafts were acknowledged. | Its riders were written until the room for deletes was used up. | The riders and their delete must fit before the first is written. |
| `wiped-guardians-give-old-phone-keys` | A recovering phone of 0.9.0 got its keys, and showed a deleted photo. | The note that lists have begun was in the guardians' data folders, and is made only for the current epoch. | A guardian also asks the epoch before the recovery. |
| `list-pending-skips-parked-orphans` | Two of three orphans were never listed. | Once pending saves had filled the page, the walk through the orphans stopped at the first that it took. | It stops at the first name that is past the page. |
| `list-pending-omits-delete-beside-edit` | A pending delete was not listed. | Deletes were looked for only in keys with no value. | They are looked for in every key. |

For the first, two other cures were weighed and not built. If the note descends from the batch, all later notes wait for the photo, which lists had just ended.
If the note does not list the photo, a recovery shows both. But a note cannot help replacing a small value, or one below a base.
The chosen cure has a price: that key's saves wait as long as the device's large values do.

## Open

- **Another device can use the old name** while the rename is pending. It may not wait for a pending save, which could be a thief's.
- **A recovering phone of 0.9.0 waits in silence.** Its `recover` shows every byte restored, and the guardians' `status` shows nothing amiss.
- **Wiped guardians still forget an upgrade.** A device that was seated under 0.9.0 says in a letter that it reads lists, and they do not find that after the recovery. The note belongs in the vault.
- **A delete is refused as `full`** while its riders would not fit the room for deletes, and works once the drafts are acknowledged. With the default quota that takes about 200,000 pending saves of one key.

## What held

- A tablet and guardians of 0.9.0 read a rename and a small value in the bulk lane, and that tablet's compaction kept both (`old-tablet-reads-a-rename`).
- A revocation that is cut short, mistyped, of another kind or given to a stranger is refused with its cause. Taking one twice does no harm.
- A draft's `sync` succeeds until its first save, and the changelog has the step for scripts. A draft's `rename`, `review` and `list --pending` work.

## Only read

- A lost head of a closing makes `review` list more keys, never fewer. It takes the oldest 1,024 first, so a thief's can come only after those are saved again.
- A rider counts below any write of its key, and not only the one that it was made for. It then hides a draft that its author had replaced, so no case was written.
- Riders and batches in a successor, and damage to a rider, were not tried.
