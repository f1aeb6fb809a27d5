# An import names rot in the log

| Check | Was | Is |
| --- | --- | --- |
| The cases `rotten-log-comes-in-as-current` and `cut-log-comes-in-as-current` | The import could exit with 0, and had to end the wait by itself. | It must [exit with 4](../bugs/import-says-nothing-of-rot.md), and end the wait with `--refill`. What it demands of wakes is unchanged. |

**Second reader** (a model): stricter about the exit code, and looser in one thing. Both cases now run `--refill` before the tablet's first wake.
So they no longer catch a cell that says "caught up" without the save after the import alone, which is the bug that they are named for. To mend them, make the same demand of a wake between the two commands.

**Since this reading,** both cases make that demand of a wake before `--refill` too.

**Second reader** (a model): both are as strict again. Each fails if the tablet's first wake after the import alone succeeds without the save, and makes the same demand after `--refill`.
