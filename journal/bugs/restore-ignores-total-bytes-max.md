# A restore ignores `total_bytes_max`

**Found by** the tester of the operator's tools (a model).

**How it showed.** A restore exited with 0, and left each relay with 30 MB under a limit of 4 MB.

**Cause.** Both the command and the relay checked the limit only for an import.

**Fix.** A restore shares both checks. The command refuses a backup that would not fit empty cells before it signs a new generation, and a relay with no [room](../room-of-a-cell.md) takes no further batch.

**Tests.** `a_restore_stops_at_the_limit`, and the case `restore-ignores-total-bytes-max`.

**Cost.** A cell at its limit refuses a restore even if it has all of it already. The backup of a full cell may need a higher limit.
