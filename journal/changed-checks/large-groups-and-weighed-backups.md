# Large groups of batches, and backups that are weighed

Two expected failures became plain tests. Someone who wrote neither change read both.

| Check | Change | Verdict |
| --- | --- | --- |
| `batches_are_copied_whole_though_they_tie_more_keys_than_one_holds` | Its story and its assertions are the same, and its set-up moved into two helpers. The captions' value grew from one byte to four. | As strict. It demands that album and photo are acknowledged together, and that both are in the end. |
| `a_backup_that_just_does_not_fit_leaves_an_empty_draft_alone` | It tried one quota. It now tries each, from the bytes of the values up to the first that fits. | Stricter about the draft, and it now demands that nothing which fits is refused. But it no longer demanded any refusal, so a restore that ignored the quota would have passed. That demand is back. |

## The new marks and 0.9.0

0.9.0 has no batches, and wrote no stretch that starts after position 0 and ends there. So nothing that it stored reads as a mark.
It drops a mark from the list that its own write inherits, since it holds position 0 of that log. It never looks at where the mark starts.
`old-tablet-edits-parts-of-batches` shows this on the real programs, and passed at its first run.
