# The checks that changed when a tear was narrowed to one key

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `assert_sleeper_waits`, in two tests of `tests/node/ending.rs` | It demanded `busy` for the new name. It now demands it for the old one in three scopes, and for `list`, `history` and `changes`, all after a restart. | It demanded [the wait that was a bug](../bugs/old-edit-stops-metered-sleepers-reads.md). A value has neither name only if a read shows the old name without it, and each such read is refused. |

**Second reader** (a model): stricter about the old name, and looser in two things. Every read now follows a restart, so it no longer catches a laptop that shows the torn key until it is restarted. And nothing reads the new name during the wait, so a wrong value or another error there would pass.
To mend it, make the same reads before the restart too, and demand that the new name has no value yet.

**Since this reading,** the reads are made before and after the restart, and the new name must have no value meanwhile.

**Second reader** (a model): both are mended. Every former read is made on each side of the restart, and the new name must be empty in all three scopes.
