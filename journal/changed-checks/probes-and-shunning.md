# Two tests follow new times

Both name a bound exactly, and [the bound has changed](../a-silent-site.md). The tester of values (a model) was the second reader, and judged them as strict as before.

| Test | Was | Is |
| --- | --- | --- |
| `a_phone_with_other_ways_that_only_listens_probes_soon_after_news` | Probes after 3, 6, 12, 24, 39 and 54 s | After 1, 2, 4, 8, 16, 31 and 46 s |
| `a_silent_address_costs_its_head_start_only_once_while_it_is_shunned` | Shunned after 599 s, and not after 601 | After 29 s, and not after 31 |

That reader also found that no test pins `WARY`, the 600 s for which a way that has failed gets more patience and smaller segments. None does yet.
