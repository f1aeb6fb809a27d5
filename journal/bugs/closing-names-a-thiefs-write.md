# A closing named what a removed device wrote after its removal

Cases: write-after-removal-settles and second-recovery-settles-thief. Found by the testers of agreement and recovery and of earlier leads (models).

**How it showed.** A stolen phone wrote through a relay that had not heard of its removal. Its value became the acknowledged one on the new phone.

**Cause.** A closing named all that its guardian held, and a base has what its closings name as ancestors. A take-over also preferred late closings to the commit's own.

**Fix.** A take-over tries the commit's own closings first. Of a device that it knows to have left, a guardian names only the heads of its take-over, and what it has vouched for if the device was there in the
epoch that it closes (`Journal::heads_to_close`). Its take-over of a guardian change binds the same heads. This changes R9.

**Argument.** R10 needs any t closings of an epoch to name every fact that is acknowledged in it or before. A fact that is acknowledged in that epoch has t guardians that vouched for it, and an author that is a device in it.
One of those guardians is among the t, and names it. A fact that was acknowledged earlier is below the take-over, by the same argument for the epoch before.

**Model.** The guardians of `journal/tests/models/survival` now name what `heads_to_close` gives, for each epoch that they may have heard of. It fails if a late closing leaves out what its guardian has receipted.

**Tests.** `a_late_closing_settles_nothing_that_a_removed_device_wrote_afterwards` and `a_second_recovery_settles_nothing_that_a_device_wrote_after_the_first`.

**Cost.** An honest device's save that only a late guardian had, without a receipt, stays an orphan. No format changes.

**A late receipt** (late-receipt-settles-thiefs-write). A guardian that has not heard of the commit may receipt such a write. Its closing must then name it, since it
cannot tell that write from an acknowledged one. If a closing inside the commit named a fact that was lost, the base used the late closing in its place, whole.

But the commit's closing still shows what its guardian held in every other log. So a base now carries both, and goes by a quorum of its own in each log of the devices that the commit
removed (`journal/bases.rs`). This changes R11.

- **Argument.** An acknowledged fact is named by one of any t closings, and that closing has a head at or above it in the fact's own log. So the t may differ from
  log to log. The exception is a closing that leaves a log out because it names a base. An earlier base may be in any log, so no log is set apart unless the new base
  descends from one that covers the last removal. A later base is in the log of a device that stays, and a closing counts only if all such heads are below the new base.
- **Model.** `journal/tests/models/bases.rs` tries every four closings over a forked log and another, with every set of ancestors. What the journal accepts always
  has each fact that may be acknowledged, and it accepts all that it did before. The test is `a_late_closing_stands_in_only_for_the_log_whose_fact_was_lost`.
- **Cost.** Such a base has more than t closings. Earlier bases mean the same.
- **What remains.** The write still settles if the lost fact is in the same log on another fork, which takes a snapshot or altered software, or is of a device that stays. So it does if the late
  guardian makes the commit itself, or a second removal comes before the guardians have the base. On a fork, no rule can do better: a head that nobody holds may be above the write.
  The test is `known_issue_a_late_closing_settles_a_thiefs_fork_of_a_fact_that_was_lost`.
- **The attempt.** In a removed device's log, a base went by the commit's own closings alone, as far as their facts were held. That cured the known issue, and lost an acknowledged save in
  `a_late_closing_restores_an_acknowledged_save_below_a_fact_that_was_lost`. In both, the guardians that are left hold the same: one closing with a head that nobody has, and a late one with a lower head in that log.
  A closing could tell the two apart only by listing every fact below its head that may be unsettled. A thief chooses how many those are, up to a quota's worth, and a statement has a bound.

**A checker changed.** `hostile/check/words.rs` required a closing to name all that its guardian had ever vouched for. For a seat that ended before the closing's epoch it no longer does. In its place, each closing
must now name all that a quorum of the last epoch's closings name, where it had only to hold that.

**A second case,** slow-photo-settles-thiefs-write, was found by the tester of seats and agreement (a model). A late closing stood in for one of the commit's whose large value was only still on its way.
After a removal, a phone now uses a late closing only once it has heard its mailboxes, and no peer is still to bring what the commit's own name. Test: `a_late_closing_does_not_stand_in_for_one_whose_photo_is_on_its_way`.
A fact that only a sleeping guardian has still looks lost.

**The fork is cured since** (K11). The attempt had changed the base. The cure changes the late closing, which leaves out what the commit and its guardians' trails rule out:
[the design note](../closings-after-a-removal.md). The test is now `a_late_closing_leaves_out_a_thiefs_fork_of_a_fact_that_was_lost`. The cost is one letter of up to 90 KB from each guardian that closes for a removal with unsettled facts.
