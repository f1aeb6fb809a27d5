# Five faults of the operator's commands

**Found by** the testers of the operator's tools and of public reports (models), on the real programs. Each has a case of its name.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `service-commands-ignore-timeout`: a move waited for good, and `ban`, `init` and `backup` for up to 40 s. | None read `--timeout`. | One function runs them all under it, and exits with 5. Each may be killed at any time. |
| `move-hides-what-it-waits-for`: the last line was an old one. | The library told each line once, and the program dropped any within a second of the last. | The library tells it at each pause, and the program drops repeats. |
| `dead-name-server-makes-status-say-down` | The 3 s for an answer included the look-up. | The look-up has the 12 s that phones give it, and its failure is named. |
| `old-operator-layout-blames-sound-relay`, and a wrong `own.key` was left behind. | `init` made a key for each name that its own layout lacked. | It first asks the relays, and goes by their layout if that has the name. |
| `reordered-sites-refused-without-cause` | A site's place in the list counted. | `init` keeps the last layout's order. |

**Tests.** `a_command_that_never_ends_runs_out_of_time`, `init_makes_no_key_for_a_relay_that_only_its_own_layout_lacks`, `the_order_of_the_sites_does_not_count`, and the cases.
