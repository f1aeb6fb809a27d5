# Changed checks: giving up a former identity

`abandon_former` is now refused until the copies are acknowledged (R20). Two tests called it once a single save was acknowledged.
Their assertions are unchanged.

| Check | Change |
| --- | --- |
| `an_owner_with_two_guardians_left_founds_a_successor_with_all_her_data` | It runs `wait` first. |
| `test_a_successor_has_the_values_and_guardians_see_whom_it_succeeds` | It first lets the phones meet until `awaits_guardians` is false. |

A copy now stands for its original, and a value in doubt is an orphan.

| Check | Change |
| --- | --- |
| `known_issue_a_deleted_value_that_no_mark_names_stays_gone` | It is an ordinary test, which also follows the orphan to its end. |
| The model in `tests/agreement/succession.rs` | It has a fork, a second pass of the founder's and five more wrong ways. A value counts as kept if it is an orphan, which happens only to a forked one. The old model had no fork. |
