# After a recovery past a full guardian, `health` was true, but the next recovery did not commit

**Found by** the tester of the fixes of agreement (a model). It broke P43, and came with [upheld facts](../upheld-facts.md).

**How it showed.** Three guardians were left, and one had no room for a pending film. A recovery ended, and `health` said recoverable. That phone was lost too, and the second recovery stayed `proposed`.

**Cause.** A full guardian counted while it held all that is settled. But to close an epoch it must hold all that the last closings name, and those name pending facts too.

**Fix.** A full guardian never counts. No device can know what the others' closings will name, so any finer rule has such a hole.

**Tests.** `health_is_unknown_after_a_recovery_until_a_needed_guardian_has_room`, and the case of this name. The record check again counts a full guardian as failed.

**Cost.** `health` is unknown while its quorum needs a full guardian, even if a recovery would work.
