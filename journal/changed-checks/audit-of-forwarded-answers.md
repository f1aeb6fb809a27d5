# The audit of a forwarded answer

An answer whose digest no disk has had is checked against a later synced state. [One seed](../bugs/audit-reads-the-wrong-disk.md) showed that `cells/audit.rs` could take that from the wrong relay.
It now asks the front where the journal's leg ends, by `RelayNode::holder_of`. Answers with a known digest are checked as before.

| Who wrote the answer | Was checked against | Is checked against | Stricter or looser |
| --- | --- | --- | --- |
| The relay that the phone dialled | Its disk | The same | The same |
| A twin of that relay | The dialled relay's disk | The twin's | Neither: that disk said nothing of the answer. |
| A relay of another cell, or any behind a relay that only forwards | Nothing | The writer's disk | Stricter |

A forwarded answer can be on its way while its writer's disk is emptied or put back. So one of an unknown digest is not checked if that disk has lost anything since the question came. No seed below met that.

## What it still catches

Two planted bugs break rule 4. These `honest` seeds pass without them, and fail for that rule under the earlier audit and this one alike. They were found among the first few hundred, and neither has an answer between two syncs when no bug is planted.

| Planted bug | Seeds |
| --- | --- |
| `answer-without-the-twins-goods` | 88, 221 |
| `an-old-disk-is-trusted` | 221 |

Seeds 1000 to 1199 of `honest` and of `repairs` pass. Of their 44,165 answers, 85 were between two syncs, and 15 of those were forwarded. All 85 were checked.

`an_answer_that_a_lagging_relay_forwards_is_audited_against_the_twin_that_wrote_it` plays the seed. That seed fails if the audit takes the dialled relay for the writer again.

## Second reading

By the diff, and not run. It is no looser where the old check meant anything: the skipped answers were unchecked before, or checked against a disk that had not written them.
