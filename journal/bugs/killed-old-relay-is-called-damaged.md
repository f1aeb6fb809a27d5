# An import called a sound old relay damaged

**Found by** the tester of the operator's latest fixes (a model).

**How it showed.** A relay of 0.8.0, 0.9.0 or 1f96463d was once killed amid an upload, and ran on. Its import exited with 4 and left the wait on, until the operator added `--refill`. Nothing was lost. That happened in 7 of 8 runs.

**Cause.** An import names what rot in the log has cost. Those releases did not note how far their log was synced, so all that was no whole record counted as rot (`depot/replay.rs`).

**Fix.** Two traces of a kill are no loss in such a log. Rot cannot leave either.

| Trace | What it proves |
| --- | --- |
| A sound header lies in the midst of a record that is not whole, behind the zero that each start wrote. | The relay started with its log ending there, and went on without that record. A header's checksum depends on its place, so no phone can forge one. |
| Nothing but zeros lies between two records, and they do not end with a sector. | A small record still waited in memory while a large one was written behind it. No sync had ended. |

| Rejected | Why |
| --- | --- |
| A record is torn if the file ends within it | A log that has lost its confirmed end looks the same (`cut-log-comes-in-as-current`). So a relay that has stored nothing since its kill still needs `--refill`. |
| Any later header in its midst will do | A record with a rotten header could hide between the two. With the zero, one in 256 of those still can. |

A kill that tears a header, or two large writes at once, also still needs `--refill`. Each has an expected failure.

**Tests.** `a_record_that_a_kill_has_torn_is_no_loss_once_its_relay_has_gone_on`, `a_record_that_was_never_written_is_no_loss_but_a_zeroed_sector_or_rot_is`, and the case of this name.
That now tears two records in each run, with a limit on the file's size. Its first form, with five real kills, passed 8 of 8 runs.

**The same fault in an upgrade,** which the tester of the operator's tools (a model) found: such a relay put the journal out of date when it was upgraded in place. The same rule cures that.

**Cost.** None in speed or formats.

The same tester found that importing the journal's other relay never ends this refusal, though the error and the manual said so. Both now say that a damaged log needs `--refill`.
