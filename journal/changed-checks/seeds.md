# Trials that were wrong, and a second reading of other changes

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `durable` (`moves` 8100293) | A base may be taken back after any peer's `Full`, and not only under a small quota. | That is R16. It still takes a second base, and no quorum for the first. |
| The calm (`edits` 8200063) | Two weeks may pass for each open guardian change. | R10 allows each change two. They pass only while a guardian has failed. |
| The deal of `consent` (seed 28, on a service) | It is made again if it is refused and a change left over from the storm has won. | Any other refusal fails. |
| `a_second_link_is_not_shown_an_upload_before_it_is_synced` (7c976563) | It demands no byte before the sync, and some after it. | Stricter. Before, frames came with a flag for the runtime to obey. |
| The crowd in `relay/line/tests.rs` (7c976563) | It syncs after each piece of work, since answers now wait for that. | No cost or bound changed. |

## The second reading

It read these entries, and not the diffs of their tests.

| Entry | Verdict |
| --- | --- |
| [cells.md](cells.md) | Looser. The two tests that cut links keep 2 s, but retry. The reads from a failing standby have 60 s, so they no longer bound that wait. The cause of the first failure is not known. |
| [home.md](home.md) | The two deleted tests are a real loss, as it says. |
| [pushes.md](pushes.md) | The hostile checker is new, and replaces nothing. It counts for each generation of the store, which excuses a breach of the budget that is now [a known issue](../../docs/known-issues.md#services). |
