# Changed checks: giving up a former identity

`abandon_former` is now refused until the copies are acknowledged (R20). Two tests called it once a single save was acknowledged.
Their assertions are unchanged.

| Check | Change |
| --- | --- |
| `an_owner_with_two_guardians_left_founds_a_successor_with_all_her_data` | It runs `wait` first. |
| `test_a_successor_has_the_values_and_guardians_see_whom_it_succeeds` | It first lets the phones meet until `awaits_guardians` is false. |
