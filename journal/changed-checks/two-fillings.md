# A relay may hold two fillings of its cell

| Check | Was | Is |
| --- | --- | --- |
| The hostile simulator's bound on a relay's bytes (`check/bounded.rs`) | 5/4 of the limit and one statement, whoever gave them. | The same, and exactly the bytes by which frames of its twins have made it grow past 5/4, up to three times the old bound. That counts only once a relay of the trial has lost its disk or had it put back, and never on a relay with a bucket. |

The old bound [was stricter than the promise](../bugs/small-relay-passes-its-limit.md), and no relay could keep it without giving up confirmed saves.
Every other trial has the old bound, and what phones give still counts against it in all.
It is looser in one thing: those bytes stay allowed for the rest of the trial, even if a compaction frees them.
