# Trials that were wrong, and a second reading of other changes

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `durable` (`moves` 8100293) | A base may be taken back under any quota. A peer must have said `Full` while the device held it, and so many guardians must have the second base that the others are no quorum. | R16 speaks of a full peer, and a device cannot tell a full relay from a full journal. f7a97504 took any earlier `Full`, and neither it nor the old check asked who held the second base. |
| The calm (`edits` 8200063) | A week passes only for a live device's next operation: once while that waits for a seal key, and once while it is proposed and an open deal keeps a failed guardian. | R10 gives each deal its own two weeks, so two in all were too few. But f7a97504 pooled two for each open call, so one deal could take them all. |
| `wakes` (`edits` 8200141) | Whether a journal is full goes by all its facts again. | `status` had come to leave orphans out. By R16, an orphan that does not fit and that only a device offers fails no wake. |
| `recovery` (`buckets --service` 153, and probably `honest` 8208 at 58f6d20a) | A whole recovery is matched with the phone's last open call that was proposed. | It was matched with a later call that had not begun. The approvers must still be a quorum. |
| `audit` (`edits --service` 12000048) | A run counts as stored if the committed rows that wait for a refill have its signature. | One frame can bring a run and start the refill. Any other missing run still fails. |
| `audit` (`buckets --service` 30013965) | A statement from before the last two epochs counts as stored if one of those rows equals it. | Such statements wait with the runs, and the end of the refill takes them back. One frame brought a closing of epoch 0 to a mailbox in epoch 2, and started the refill. A statement that is in no committed row still fails, and so does a later one that only waits. With `without_facts` made to drop those statements, the seed fails again. |
| The story of `consent` (12000044, on a service) | It starts again if a recovery from the storm wins during its deal. | That recovery had asked every guardian, and rightly removed the story's device. |
| The lying guardian | It lies whenever its disk has the genesis. | Stricter: [it had all but stopped lying](../hostile-simulator.md#a-liar-that-had-stopped-lying). |
| `a_commit_over_a_torn_record_is_synced` (0a34df1c) | The record has a flipped bit, where its file was cut short. The log is given room first. | A commit that makes the file longer is now synced anyway, so the old test would pass without its rule. The new one catches the planted `torn-record-replaced-unsynced`. |
| The deal of `consent` (seed 28, on a service) | It is made again if it is refused and a change left over from the storm has won. | Any other refusal fails. |
| `a_second_link_is_not_shown_an_upload_before_it_is_synced` (7c976563) | It demands no byte before the sync, and some after it. | Stricter. Before, frames came with a flag for the runtime to obey. |
| The crowd in `relay/line/tests.rs` (7c976563) | It syncs after each piece of work, since answers now wait for that. | No cost or bound changed. |

## Five of those, made stricter

A later reading found five of the checks above looser than at 0a34df1c. They now stand as follows.

| Check | What got through | What it now demands |
| --- | --- | --- |
| The deal of `consent` | Any refusal, if some open guardian change won at any time. | Another device's guardian change, open before the call, is the first to win after the device's epoch at the call. The device's chain shows that, and the refusal names that proposal. |
| The story of `consent` | It started again after any recovery. | The request was queued behind another of its phone's before the deal. The deal has won, and the story's device is removed. |
| The calm's weeks (`weeks.rs`) | Any queued operation got a week if any guardian had failed. A proposed one got a week for another device's deal. | The operation itself is a deal, and keeps a failed guardian in a seat that is not revoked. It gets each week once. At most two pass unless such a deal ends, so any number can pass while deals keep ending. |
| A base that is taken back | `Full` from any peer, and the guardians of any past roster. | `Full` comes from a peer with the small quota, or a relay with a small store. The roster is that of the device's own epoch. |
| An orphan that stays on its phone (`wakes`) | The journal's weight alone showed that it did not fit. | A peer with the small quota has also said `Full` while the device held that orphan. |

0a34df1c refused five things that still pass. The rules order each, so the old check was wrong there. In all other cases the new one demands as much or more.

| Still passes | The rule that orders it | Seed |
| --- | --- | --- |
| A deal loses to another device's guardian change. | [Agreement](../../docs/protocol/agreement.md): such a change refuses it. | `consent --service` 28 showed it before aeb45abe, and no longer does. |
| A queued recovery removes the story's device. | Promise 4: a quorum had approved it. | `consent --service` 12000044 |
| Any number of weeks, while a deal ends at least every two. | R10 gives each deal its own two. | `edits` 8200063 showed it before f7a97504, and no longer does. |
| A base is taken back because a small relay is full, with no small quota. | R16: "when a peer says that it has no room". | `moves` 8100293, whose relay has 64 KiB. |
| Orphans count toward the weight of a full journal. | R16. The check of 0.7.0 counted them too, until `status` came to leave them out. | `edits` 8200141 |

## Second readings

The diffs of `durable`, the calm, `wakes`, `recovery`, `audit` (for runs) and the story of `consent` were read apart from their writing, and each matches its row.
So were the entries of [look-ups.md](look-ups.md), [photos.md](photos.md), [cells.md](cells.md), [answers.md](answers.md) and [storm-count.md](storm-count.md), with the diffs of five of the first two's seven tests.
An earlier reading found the entries of [cells.md](cells.md), [home.md](home.md) and [pushes.md](pushes.md) looser than what they replaced. Those pages say how each was mended.
