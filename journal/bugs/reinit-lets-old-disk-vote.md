# A refilled copy votes, so the documented `reinit` loses confirmed uploads

**Promise.** promotion.md's invariant; P94, P10. It is that page's own example, plus one step of docs/deploying.md:127.

**Trigger.** B is a moment behind when all sites stop. A, the primary, returns with an old disk, and B with its own. The cell rightly waits for C. `status` says "a: standby, following no primary" and not that it waits for C, and for those words the manual says `patronictl reinit`. The operator does so.

**Came.** A is cloned from the unpromoted B, and votes. B is promoted, and C, which returns sound, is rewound. The tablet's sync exits 0 and shows `old`, though `new` was acknowledged (guardians still hold it). Without the reinit (the control), C takes over and the tablet shows `new`.

**Cause.** `last_as_primary` lies in PGDATA (packaging/postgres.sh:14), so the reinit erases it. may_promote.py cannot tell a clone of the candidate from an independent copy.

**Repeats.** 2 of 2; the control passes. It belongs in tools/cases/operator/, and takes 70 s.

**Cure to try.** Give no vote to a copy that was cloned from a standby on this timeline: its `backup_label.old` should say `BACKUP FROM: standby` and `START TIMELINE` (not checked). That needs an override for two sites lost for good. At least say in deploying.md to reinit only while the cell has a primary.

Found by the tester of failovers (a model).

**Fix.** A copy that was refilled from a standby has no vote on that timeline.

**Cost.** After two sites' disks are lost, the operator must take `pre_promote` out for one promotion.

**Test.** The case of this name, in tools/cases/operator/.
