# The wrong parked write was saved again, or none

**Found by** a reviewer of R14 (a model), with the checks in [later-rules-checked.md](../later-rules-checked.md). The tester of repairs and upgrades (a model) found the first row too
(second-repair-keeps-older-save, old-key-save-beats-newer), and the last two (two-keys-undo-delete, copied-photo-loses-after-new-key, second-gap-undoes-delete). No release had these: 0.6.0 deleted such rows.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Damage parked a put, and more damage parked the next put of its key. The older value came back, and the newer was lost without a report. | Logs that name no fact of each other were taken in any order. | The earliest stream goes first. |
| If the second write was conditional, only one of the two values came back. | One write of each key was saved again. | A write that an earlier repair had parked stays, unless the later one dismisses it. The two copies go into different streams. |
| Of two large values whose chunks alternate in one log, the second was lost. Two uploads of 0.5.0 could write such a log. | All rows before a saved value's last run were deleted at once. | Such a log's rows stay until all its values are saved again. |
| After `replace-key`, a copy stayed beside the phone's own older value, or undid its later delete. | The phone knew its earlier seats only by their unsettled logs. | It asks the chain whose each seat was. |
| A lost save that a peer brought back undid a later delete. | A rescue lowers the lost tip, to count what is gone, and a write dismissed only up to there. | A write dismisses all of a log whose tip was lowered. The phone never writes there again. |

**Tests.** `tests/node/repairs/twice.rs`, `tests/node/repairs/returning.rs`, and `parked_values_whose_chunks_alternate_are_all_saved_again`.

**Cost.** At most one more stream for each earlier repair. A log whose chunks alternate needs room for all its copies at once.

**Given up.** Telling from a parked write's parents whether it descends from another: the facts between them may be the lost ones.

A copy's ancestors are now exact: see [copy-did-not-stand-for-its-original.md](copy-did-not-stand-for-its-original.md).

**Two parts of one log** (second-repair-in-one-log, found by the tester of repairs, a model, and caused by the exact lineage). A second repair earlier in a log parks it under two prefixes. The parts were
taken in turns, so an earlier write inherited a later one's ancestors, and the later one was dropped as replaced. Each log's runs are now taken in order.
Test: `a_second_repair_earlier_in_the_same_log_keeps_the_later_writes`.
