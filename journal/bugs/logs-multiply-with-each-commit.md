# A thief multiplied the logs with each commit, and blocked a recovery

**Found by** the fixer of [tails](../tails.md) (a model), who asked whether the junk needs to be in the same run. It takes altered software, and was shown on journals, not on the real programs.

**Showed** in two ways. In both, guardians ran out of logs and could not close the recovery's epoch.

- The thief alone has every log go on differently at each guardian, and commits a rotation. No guardian sees a new branch, but together they have five times as many. One log passes 1,408 in the fifth round.
- A bad relay gives a named fact, and then junk in a run of its own. That extends a tip, which was free. The next named fact then takes a branch from the reserve.

**Cause.** The share of logs bounded the branches that a replica starts on anyone's word, but not the tips that it lets grow. The model's thief only started logs.

**Fix.** A branch that began past the share grows only by named facts. Each tip that the guardians hold together is then the tip of a branch within one guardian's share, so there are n shares of them at most.

A wiped mailbox or a newcomer may get an honest device's logs after all of a thief's. So a replica **adopts** up to three such branches of each current device, and half a share in all.

| Which late branches may grow | Verdict |
| --- | --- |
| None | An honest device could not save for the rest of the generation. |
| All, unless a closing waits for their log | The thief extends them between two commits. |
| Those of a seat's latest stream, or its newest branches | A bad relay brings named logs one by one, and each is the latest in its turn. |
| A seat's first branches | They are not the live ones, once a device has lost its data folder. |
| **The first three that grow by unnamed facts** | A device writes three logs at a time, and can start no other in such a generation. It takes one row. |

**Tests.** `a_thief_who_has_each_log_go_on_differently_at_each_guardian_cannot_block_a_recovery` and `a_bad_relay_that_gives_junk_after_each_named_fact_cannot_block_a_recovery` failed before.
`a_device_goes_on_saving_where_its_logs_have_come_after_all_of_a_thiefs` pins the adoption, and `a_recovery_follows_four_thefts_in_a_row_whose_logs_go_on_differently_everywhere` what is left for later generations.

**Cost.** A run in a journal's 33rd or later branch reads a roster or two more. A theft can use a 15th of the free logs at each guardian, where the aim was a 22nd.
A thief who goes through eleven seats can use up a replica's adoptions. A device whose logs come late there then needs a recovery or `guardians deal`, as it does for any new log.
