# The check of closings follows hashes

The bug is [late-closing-drops-a-receipted-base](../bugs/late-closing-drops-a-receipted-base.md).

| Check | Change |
| --- | --- |
| `hostile/check/words.rs` | A closing names a fact only if that is an ancestor by hash, and no longer if it names that position in any fork. That is stricter for what a closing must name. It lets a late closing leave out a fork that a quorum has closed without, as R9 does. |
| `known_issue_a_late_closing_names_the_base_that_its_guardian_had_receipted` | The same seed must now pass, as `a_late_closing_may_leave_out_a_fork_that_the_commit_rules_out`. |

With the new check, seeds 0 to 199 of `liars` and `honest` pass, and 0 to 39 of nine other kinds.
A product whose late closings leave out all facts of the removed devices fails 10 of the first 40 `honest` seeds.

**A second reading,** by the diff and by a model that did not write the change: as it says. The limits, the seed and the condition for a fork that is ruled out are unchanged.
That condition now holds more often, since another guardian's closing no longer names a fact by its position alone. It still takes a quorum of other guardians.
