# An import vouched for what it could not know

**Found by** testers of the operator's tools (models), on the real programs.

**How it showed.** After an import, a tablet caught up without an acknowledged save. In one case the cells had lost their disks during the wait. In `cut-log-comes-in-as-current`, the old relay's log ended just before that save.

**Cause.** An import made a mailbox current if the old files looked whole. They cannot show what they lack, nor what the cells have lost.

**Fix and cost.** [The end of a wait gives every partition a new generation](../imports-vouch-for-nothing.md), so wakes fail until a quorum of guardians has woken.

**Tests.** `a_journal_that_the_cell_has_founded_before_the_wait_ends_needs_a_quorum_too`, and both cases.
