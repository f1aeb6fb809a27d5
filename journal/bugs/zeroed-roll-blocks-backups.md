# A page of zeros in `roll` stops all backups, also after a switchover (regression of an earlier fix for 0.9.0)

**Promise.** P10; docs/service.md: `backup` works, and a switchover cures what relays do not mend.

**Trigger.** One page of `roll` reads as zeros on the primary. Phones go on saving, which replaces a slab.

**Expected.** No mailbox lost a row, so a backup works. **Came.** Each `service backup` exits 1 with "table slabs has lost a row; ... switch over", and does the same after `patronictl switchover`. The relay logs nothing and mends nothing. Moves use the same `Held::list` (not run).

**Cause (read).** `keep_roll`'s delete (schema/2-roll.sql) finds no row in the zeroed page, so the name stays in the roll's index, and in the standbys' roll. `is_whole_1` (operator/held.rs:168) then raises. Only a relay's mending strikes names off, and no relay ever reads a replaced slab.

**Repeats.** 2 of 2 (one with the switchover); the control passes.

**Cure to try.** Let the operator's commands run `mend` themselves on this error. That also cures `lost-leaf-blocks-backups`.

Found by the tester of failovers (a model).

**Fix.** The roll's own rows are read from its table, and not from its index alone. A backup or a move that meets damage mends it, and starts again. A move then counts only the partitions of its last try.

**Test.** The case of this name, in tools/cases/operator/.
