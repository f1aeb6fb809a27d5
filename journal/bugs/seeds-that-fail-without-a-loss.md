# Hostile seeds that fail though nothing is lost

Of 2,800 fresh seeds of the kinds `edits`, `repairs`, `moves` and `disks`, four failed. One was [a bug that is fixed](write-replaces-what-was-not-shown.md#a-read-lagged-behind-a-save).
Two were [mistakes of the trial](../changed-checks/seeds.md). Here are the fourth, and seeds of other kinds. The causes were read from their traces. No checker was changed, so such seeds still fail.

| Seed | It says | Cause | What would end it |
| --- | --- | --- | --- |
| `releases` 329 | A delete never ends. | The delete followed a pending save, and travelled in one run with a later put that did not fit. Its copy in the spare log was acknowledged. This is [a known issue](full-journal-refuses-deletes.md#a-delete-that-was-first-in-its-log). | For this seed, sending runs singly to a peer that has said that it is full. |
| `edits` 8200141 | It has caught up, but no peer has its pending saves. | Those were orphans for which no peer had room, and `status` counted them. The checker allows that in a full journal, but goes by `bytes` in `status`, which leaves orphans out. | The checker counts the orphans too. |
| `buckets --service` 122, 169, 246 | The store passes its limit. | A relay goes by the store's committed bytes, so each frame that comes before the commit finds the same room. | Relays count what awaits a commit. Across relays, only the store can refuse it. |
| `consent --service` 69 | A replaced value stays. | Not known. After the commit the device proposes again, and no guardian votes. | |
| `honest` 8208, at 58f6d20a | A phone has recovered with two guardians. | It asked eight, lost its data folder, and then asked two. Four guardians voted, so the first request seems to have won, and the checker to have counted the second. That is not proved. | The checker finds the call by the request that won. |
