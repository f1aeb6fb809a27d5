# An import calls a sound old relay damaged

Open. **Found by** the tester of the operator's latest fixes (a model). The case of this name shows it.

**How it shows.** A relay of 0.8.0, 0.9.0 or 1f96463d was once killed amid an upload, and ran on. Its import exits with 4 and leaves the wait on, until the operator adds `--refill`. Nothing is lost. That happened in 7 of 8 runs.
Upgraded in place, such a relay puts the journal out of date until its guardians have woken. The tester of the operator's tools (a model) found that.

**Cause.** An import names what rot in the log has cost. Those releases did not note how far their log was synced, so all that is no whole record counts as a loss (`depot/replay.rs`).

**The attempt,** in ea4184e1, took two traces for those of a kill, and so for no loss. The case passed 8 of 8 runs with five real kills each.

| Trace | What it was meant to prove |
| --- | --- |
| A sound header lies in the midst of a record that is not whole, behind the zero that each start wrote. | The relay started with its log ending there, and went on without that record. |
| Nothing but zeros lies between two records, and they do not end with a sector. | A small record still waited in memory while a large one was written behind it. |

**Why it was undone.** The first shows that the log ended there, but not that the record was never confirmed. A log that has lost its confirmed end has the very same bytes once its relay has gone on, so no rule can tell the two apart.
That gave [a wrong answer](cut-old-log-passes-for-a-kill.md), which is worse than a needless refill. The second trace went too: by itself it cures few kills, and it rests on a guess at how disks fail.
The attempt also missed a torn header and two large writes at once. Each has an expected failure. The tester of the relays' fixes (a model) met what it missed in 3 of 24 runs of 12 kills.

| Rejected before | Why |
| --- | --- |
| A record is torn if the file ends within it | A log that has lost its confirmed end looks the same (`cut-log-comes-in-as-current`). |
| Any later header in its midst will do | A record with a rotten header could hide between the two. |

The first tester also found that importing the journal's other relay never ends this refusal, though the error and the manual said so. Both now say that a damaged log needs `--refill`.
