# The audit of cells after a loss

Seven hostile seeds failed the audit though no relay had done wrong. [The traces](../bugs/audit-faults-whole-answers.md) give the two causes.

| Check | Was | Is | Stricter or looser |
| --- | --- | --- | --- |
| Which sites have ever synced an item, in `cells/copies.rs` | A new item was looked for on the disks as they are. | Also in each mailbox as it was before a loss. | Looser by one case: goods that a site had synced in another form. Goods in the same form always counted after a loss. What a lost mailbox would have refused excuses nothing. |
| Which states surely lack a new item | Every earlier state, if no disk has it now. | The same, if no disk had it before a loss either. The last state before each loss is compared with it. | Looser by the same case. |
| A receipt whose facts a mailbox lacks, in `talk.rs` | It counted as synced, and as held for good, if the mailbox had one with a higher version. | It is lacked, like any receipt that comes before its facts, and is offered again after each sync. | Stricter: such a site no longer counts among the two. As for any early receipt, confirming its frame promises nothing. |

The first plan was to count that receipt as refused. But a site that refuses an item counts among the two once another has it, and any refusal excuses a confirmation. So that would have been looser.

## What it still catches

The five bugs that `tools/planted_bugs.py` plants in cells were run against the changed audit, on `honest` seeds. They were not run again on the earlier one.

| Planted bug | Seeds | Failed the audit | For |
| --- | --- | --- | --- |
| `news-before-the-commit` | 0 to 23 | 24 | Rule 3 |
| `twin-replies-before-its-sync` | 0 to 23 | 24 | Rule 3 |
| `confirm-before-a-twin-has-it` | 0 to 23 | 16 | Rule 3 |
| `answer-without-the-twins-goods` | 0 to 399 | 3: seeds 118, 150 and 166 | Rule 4 |
| `an-old-disk-is-trusted` | 0 to 399 | 1: seed 150 | Rule 4 |

Those three seeds pass with no bug planted.

The tests in `cells/copies/tests.rs` fail on the earlier audit. They also demand that facts which only one site had before a loss are not safe, that further facts are not, and that a state after the loss lacks both.

**A second reading** of the diff found it looser only in the case that the rows name. An item counts for a site only if that site's former mailbox had it. The reading planted no bug.
