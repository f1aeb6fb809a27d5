# A yes to a recovery that was given up blocked every release and deletion

Cases: old-yes-blocks-release and dead-yes-blocks-deletion. Found by the testers of months and years and of agreement and recovery (models).

**How it showed.** After recoveries that got one or two yeses, no space came back and no deletion ended, for good.

**Cause.** A guardian held back while it had said yes to any request of the generation, and a yes cannot be withdrawn.

**Fix.** A yes that is in its waiting period holds back, and a final one does so for 30 days of steady time. The guardian keeps that time in a row. If the row is lost, the 30 days
begin again, which errs toward keeping. This changes R17. The waits themselves are counted as before, so their model holds: the rule only adds to them.

**Test.** `a_yes_to_a_recovery_holds_the_end_back_for_thirty_days`.

**Cost.** One small row. A recovery that is still short of a quorum 30 days after a yes no longer has that guardian's protection.

**Given up.** Ignoring each yes from before the wait began: a thief could start a compaction just after the yeses.
