# The room model's limit is a thirteenth source

A cell counts as three mailboxes, so the reserve allows for 12 sources and not 11.

| Check | Demanded | Demands now |
| --- | --- | --- |
| `a_lying_relay_or_guardian_or_a_thirteenth_source_can_stop_a_take_over` | One source more than `SOURCES_MAX`, a twelfth, stops a take-over. | The same, which is a thirteenth. Only its name has changed. |
| The model's other tests | A recovery finishes after a thief has filled 11 sources. | It does after 12. The model counts those itself, so a smaller `SOURCES_MAX` fails. |

**A second reading** found the first as strict as before, and the others stricter. The reserve is still pinned from both sides.
The share of logs has stayed at 1/22 for each source, so a thief with 12 can use up 55% of the free ones, as the guarantees now say.

**Restoring the half** was tried on paper, and each way fails while 0.9.0 syncs. Its devices start up to 48 logs in a generation, and eight of them can start 16 more at once.

| Way | Why not |
| --- | --- |
| A 24th for each source | Holders would take 58 logs, and so refuse some that those devices have accepted saves for. Guardians of 0.9.0 would go on taking 64. |
| A smaller share only in a cell | Nine guardians leave each of its relays 42, which is less than one device may start. |
| 1,536 branches | 0.9.0 refuses a closing with over 1,408 heads, and a base would no longer fit a run. |

Each source takes what it took under 0.9.0. The 55% needs a twelfth, which that release had no reserve for.
