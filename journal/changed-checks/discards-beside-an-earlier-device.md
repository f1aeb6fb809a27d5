# Discards are tested beside a device of 0.9.0

Three tests in `ending.rs` have a discarded move settle through an edit in the manner of 0.9.0, but all their devices said that they had upgraded. A discard now [saves a moved value again only while the move can settle](../bugs/discard-of-new-name-undoes-edit-of-old.md). So their set-up, `with_orphans_that_will_settle`, has a fifth device, which runs 0.9.0. Their checks are unchanged:

- `a_value_keeps_its_old_name_if_its_move_settles_after_the_new_name_was_discarded`
- `the_other_half_of_a_discarded_swap_stays_an_orphan_that_cannot_be_kept`
- `the_discard_of_a_new_name_settles_only_behind_the_large_value_under_the_old_one`

The former set-up stands for an edit that arrives after its device has upgraded. A discard no longer guards against that. `known_issue_a_value_keeps_its_old_name_if_its_orphaned_new_name_is_deleted` keeps it.

**Second reader** (a model): looser. The set-up of three passing tests was changed because the product gave up what they demanded, which the known issues admit.
Nothing now catches a discard that leaves a value with neither name, when all devices have upgraded and an earlier edit arrives late. The expected failure keeps that set-up, but it deletes the new name and never discards it. The swap and the large value are not played in it.
To mend it, add an expected failure that discards.

Five cases of a removed device's batch now share their set-up, in `removedbatch.py`. Their steps and verdicts are the same.
