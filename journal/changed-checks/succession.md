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

A pass now looks each value up in the lists.

| Check | Change |
| --- | --- |
| `a_deleted_value_that_no_mark_names_stays_gone` | It expected the deleted value as an orphan until the founder's next wake. It now demands that there is none at any time. |
| The planted bug `a-listed-copy-stays` | The same edit, for the renamed variable. |
| The case `third-old-mark-overtakes-second` | It is a shell script like its neighbours. A small quota at the relays keeps the film back, where a slow link did. It now demands the film, where a refusal was enough, and it still fails without the fix. |
| The oracle of `storms.rs`, after seed 1005 | A save may replace its own phone's pending copy that went with a data folder, as R5 says of any lost save. The oracle had counted that as a loss. |
| The same, after seed 560 | For a time it excused most stale orphans. [That is undone](second-readings-for-0.9.0.md#how-each-ended). |
