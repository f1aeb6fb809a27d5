# The check that changed with spares

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `a_dead_spare_is_not_needed_after_a_restart`, now `a_quorum_makes_up_for_a_dead_spare_after_a_restart` | The first wake must fail. One after three guardians' wakes must succeed, with the spare still dead. | It demanded success in a history that the phone cannot tell from [one with a missed save](../bugs/restart-hides-save-through-spare.md). |
