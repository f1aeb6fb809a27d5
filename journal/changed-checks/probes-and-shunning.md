# Two tests follow new times

Both name a bound exactly, and [the bound has changed](../a-silent-site.md). This has had no second reading.

| Test | Was | Is |
| --- | --- | --- |
| `a_phone_with_other_ways_that_only_listens_probes_soon_after_news` | Probes after 3, 6, 12, 24, 39 and 54 s | After 1, 2, 4, 8, 16, 31 and 46 s |
| `a_silent_address_costs_its_head_start_only_once_while_it_is_shunned` | Shunned after 599 s, and not after 601 | After 29 s, and not after 31 |
