# An import names rot in the log

| Check | Was | Is |
| --- | --- | --- |
| The cases `rotten-log-comes-in-as-current` and `cut-log-comes-in-as-current` | The import could exit with 0, and had to end the wait by itself. | It must [exit with 4](../bugs/import-says-nothing-of-rot.md), and end the wait with `--refill`. What it demands of wakes is unchanged. |
