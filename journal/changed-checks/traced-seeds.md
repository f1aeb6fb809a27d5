# Four hostile seeds, and the older loose checks

## The seeds

Each was traced on the commit where it fails. Where a checker changed, that change alone was applied there, and the seed then passed.

| Seed | Commit | What happened | Verdict |
| --- | --- | --- | --- |
| `months --service` 77000115 | 9aba19a7 | A mailbox started its refill again and again. | [A bug, now fixed](../bugs/second-base-restarts-refill.md) |
| `months --service` 77000214 | 9aba19a7 | A device had been put back from a snapshot in the third second, so the calm waited for none of its later operations. One of those then removed the device that the check had picked. That one rightly answered `busy` as it waited for a new seat. | The calm was too loose. It now demands that such operations end. |
| `months` 5125 | An earlier build of 0.9.0 | A compaction began its wait on day 58. On day 130 three newcomers were seated, just after a leaver was lost. So all three needed a yes, as [R17 demands](../bugs/newcomer-reviews-before-it-hears.md). The device proposed the release on day 148, and still showed its code at the end. | [A known issue](../bugs/lost-leaver-makes-newcomers-ask.md). At first the check let people say yes, which was [an exemption](strict-calm-and-months.md). |
| `months` 21138988 | 9aba19a7 | A guardian with a slow path dialled again amid a download. A turn passes on after 3 s without a new fact, so it asked six phones in 16 s. Nothing calls off an earlier answer, so seven copies then shared the path. | The known issue of fetching from everyone. It costs time only. |

## The checks

| Check | Change |
| --- | --- |
| `hostile/ledger.rs`, read by a model that did not write it | A save with no known past could stand for any value of its key. So one declined delete excused the loss of them all. A call that is declined as it is made now excuses nothing, and its value must never show. Nor does a save that was acknowledged before the put. |
| The promise check across an upgrade | It invites again, but only if the program has changed since the invitation. |
| Its exit codes | A put, delete or import may give 8, which [took the place of 1](../bugs/failed-save-may-have-saved.md) there. With that, the run from 0.6.0 passes on seed 944926008. |
| `promise_check.upgrade` | Relays of 0.5.0 and 0.6.0 are killed again, after 3 s in which they sync. Both pass. |
| A storm's "caught up" | The violation names the guardian. |

Still as they were: the ignored model in `agreement/snapshots.rs` needs over three CPU hours. In the ledger, a delete that has seen a value excuses its absence even while that delete is pending. `seen` covers that for its own keys.
