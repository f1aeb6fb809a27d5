# A write-off that came in a backup put another cell's journals out of date

- **Found by:** the tester of the operator's tools (a model), with the case of this name.
- **Showed:** a cell had once lost all its disks, and its backup went into a service with other cells. When partition 0 later moved, wakes failed for journals whose own partitions had not moved.
- **Cause:** a backup took the write-off's placard for a mailbox. It names a run of partitions and lies in the first, so only that partition's cell learnt of it, until a move took it to the cell of the others.
- **Fix:** a backup lists no placard. A restore gives every partition a new generation, which covers the same gaps. No released backup has one.
- **Test:** `a_backup_has_no_placard`, and the case.
- **Cost:** none.
