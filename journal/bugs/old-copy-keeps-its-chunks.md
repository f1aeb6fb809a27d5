# The chunks of a copy that did not fit under 0.8.0 counted for good

**Found by** the fixer of [the bug that left them](copy-that-does-not-fit-fills-quota.md) (a model).

**How it showed.** After the upgrade, a successor with 5 MiB of values still used all of its 8 MiB, and `space` showed nothing to reclaim.

**Cause.** A compaction finds chunks only through the write that names them.

**Fix.** The author's vault has the last fact that it signed in each log. If that is settled, no write for those chunks is on its way. The author then names them in a reserved value, and deletes that.
Other devices, also of 0.8.0, see an ordinary deleted value.

**Left.** The chunks stay if their seat has ended, since only it can write in that log. A further successor does not copy them.

**Cost.** A successor's device reads the last fact of its bulk logs after each fetch.

**Test.** The case in tools/cases/succession/, which needs 0.8.0.
