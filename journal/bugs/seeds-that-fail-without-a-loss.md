# Hostile seeds that fail though nothing is lost

Of 2,800 fresh seeds of the kinds `edits`, `repairs`, `moves` and `disks`, four failed. One was [a bug that is fixed](write-replaces-what-was-not-shown.md#a-read-lagged-behind-a-save).
These are the other three, and one that had failed before. The causes were read from their traces. No checker was changed, so such seeds still fail.

| Seed | It says | Cause | What would end it |
| --- | --- | --- | --- |
| `releases` 329 | A delete never ends. | The delete followed a pending save, and travelled in one run with a later put that did not fit. Its copy in the spare log was acknowledged. This is [a known issue](full-journal-refuses-deletes.md#a-delete-that-was-first-in-its-log). | For this seed, sending runs singly to a peer that has said that it is full. |
| `moves` 8100293 | A phone lost a fact with no fault. | A new device took back a base for which a small relay had no room, once three of five guardians had vouched for its second (R16). The checker expects that only with a small quota. | The checker asks only whether a peer had said that it is full. |
| `edits` 8200141 | It has caught up, but no peer has its pending saves. | Those were orphans for which no peer had room, and `status` counted them. The checker allows that in a full journal, but goes by `bytes` in `status`, which leaves orphans out. | The checker counts the orphans too. |
| `edits` 8200063 | A guardian change never ends. | It was queued behind another, and both kept a lost guardian. The calm let two weeks pass, and the second change was proposed only at their end. It then waits a week for that guardian's word. | The calm lets two weeks pass for each change. |
