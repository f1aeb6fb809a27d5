# Testing `changes`, `resume` and batches

The tester had written none of them, read their code for a loss or a wrong answer, and scripted each order.

| Find | Cause | Cure |
| --- | --- | --- |
| `orphans --keep` of a renamed photo on a metered link left it no acknowledged name, so a recovery lacked it. | The delete was kept in the main lane, and the put in the bulk lane. | A kept delete goes behind this device's pending bulk saves, and the program keeps all values first. |
| So did a note under the old name after that. | Only a batch's delete held later writes of its key in the bulk lane. | Each pending delete in that lane does. |
| An app whose read was refused before `suspend` was never told that reads work again. | The node kept that debt in memory, and `Missed` had covered for it. | A node that owes an event closes with no digest, so `resume` says `Missed`. |
| `changes last > next` failed for good once a listing passed 64 KiB, or had a key that is a token. | The whole listing was parsed as a pasted token. | It takes the last token. |

Keeping a whole batch for any one of its orphans would need no order. But it keeps writes that the owner has not chosen, and a successor's orphans no longer show their batch.
So an app that keeps the delete first, or alone, still gets just that. The price of the cure is that a kept delete also waits for an unrelated photo.

## What held

- Tokens across a folder put back or wiped, a new key, a rotation, a removal, a successor and its founding, and from another phone.
- A batch of 255 files and a delete, alone and through `serve`. One that fails half staged leaves nothing.
- A rename that a joiner brings after the owner has kept the earlier put, the rename, or only its delete.
- A metered device across two releases. The digest only says whether it has settled all releases, so a second could in theory hide a spared value unseen.
  But the device fetched each release's heads even on a metered link, and that state was not reached.

## Seed 7358

It repeats on the build that found it. Its frames were no loop: one device was still handing replaced large values to seven phones with no relay, and their positions rose until the run ended.
The calm had taken all for finished with 30 facts pending, since no screen shows a replaced value as pending. That check is unchanged, so it can raise this false alarm again.
