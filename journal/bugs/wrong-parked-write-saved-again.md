# The wrong parked write was saved again, or none

**Found by** a reviewer of R14 (a model), with the checks in [later-rules-checked.md](../later-rules-checked.md). No release had these: 0.6.0 deleted such rows.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Damage parked a put, and more damage parked the next put of its key. The older value came back, and the newer was lost without a report. | Logs that name no fact of each other were taken in any order. | The earliest stream goes first. |
| If the second write was conditional, only one of the two values came back. | One write of each key was saved again. | A write that an earlier repair had parked stays, unless the later one dismisses it. The two copies go into different streams. |
| Of two large values whose chunks alternate in one log, the second was lost. Two uploads of 0.5.0 could write such a log. | All rows before a saved value's last run were deleted at once. | Such a log's rows stay until all its values are saved again. |

**Tests.** `tests/node/repairs/twice.rs`, and `parked_values_whose_chunks_alternate_are_all_saved_again`.

**Cost.** At most one more stream for each earlier repair. A log whose chunks alternate needs room for all its copies at once.

**Given up.** Telling from a parked write's parents whether it descends from another: the facts between them may be the lost ones.
