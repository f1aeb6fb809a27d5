# Ten places that could panic, block or grow

A reviewer (a model) listed these by reading 1f96463d. Verdicts with no test are by reading too.

| Hazard | Verdict |
| --- | --- |
| A panic on one journal ends the relay. | Fixed: the relay opens its disk again, and that journal hears `busy`. It still cuts all links once, which is a [known issue](../docs/known-issues.md#services). |
| Any error of one visit cuts every link. | The same rule: a journal can do that once in an hour. |
| Long work evicts and saves other mailboxes on an async thread. | It still does. That costs time only, and a relay that it holds up [counts as late](who-serves.md). |
| Questions take the twins' one lock on async threads. | They read the relay's standing without it now ([the ceiling](ceiling-of-a-cell.md)). |
| A hung disk thread blocks reopening and shutdown. | It still does, so that no two openings ever share a folder. Phones go to the twins, and the service manager ends the process. |
| A bucket's answer has no bound. | Real, and [fixed](bugs/bucket-answers-without-end.md). |
| A patrol holds all warrants in memory. | It still does, for a week's deleted objects. docs/bucket.md states that. It loses nothing. |
| A full successor drops a tally's failure. | No loss: no compaction drops a copy before it is tallied, so the next survey writes it. |
| A lasting error stops the notes that revoke a stolen phone. | The errors that are passed over concern the whole journal, such as catching up, and each wake tries again. Notes have [room of their own](room-for-notes.md). |
| A damaged length of the store's log aborts the app. | No: `LogFile::open` caps the length. |
