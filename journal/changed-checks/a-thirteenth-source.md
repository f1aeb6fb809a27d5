# The room model's limit is a thirteenth source

A cell counts as three mailboxes, so the reserve allows for 12 sources and not 11.

| Check | Demanded | Demands now |
| --- | --- | --- |
| `a_lying_relay_or_guardian_or_a_thirteenth_source_can_stop_a_take_over` | One source more than `SOURCES_MAX`, a twelfth, stops a take-over. | The same, which is a thirteenth. Only its name has changed. |
| The model's other tests | A recovery finishes after a thief has filled 11 sources. | It does after 12. The model counts those itself, so a smaller `SOURCES_MAX` fails. |

**A second reading** found the first as strict as before, and the others stricter. The reserve is still pinned from both sides.
The share of logs has stayed at 1/22 for each source, so a thief with 12 can use up 55% of the free ones, as the guarantees now say.
