# Three checks follow the rule of who serves

The last tester of cells (a model) read them, and judged the first and the third as strict. The second was looser on time: it allowed one wake of 30 s. It has since been given back its 40 s of wakes of 8 s.

| Check | Was | Is |
| --- | --- | --- |
| `a_relay_whose_disk_hangs_greets_no_twin` | The hung relay's new link ends at once. [That was a bug](../bugs/restart-beside-hung-disk-fails-all-wakes.md). | `a_twin_whose_disk_hangs_is_out_of_reach_whatever_it_says_until_it_has_synced` checks its purpose: the third relay stays cut off in each millisecond after such a link. |
| The case `cut-off-relay-keeps-its-phones` | Phones picked among six addresses for 40 s, and no wake of 8 s could fail. It passed without the fix, since its second cell had no partitions and so no longer counted. | That cell keeps partitions. The phones wake as before, but one picks between that relay and one other. Then it dials only that relay, and must still be sent elsewhere. |
| `in_a_rolling_upgrade_new_goods_hear_busy_until_two_twins_know_them` | Its translator made the goods new only on twins' lanes. Now the late relay forwards the save to an old twin, in today's kind, and two sites truly confirm it. | The translator also ends the trunks between upgraded and old relays meanwhile. The test and its assertions are the same. |

That confirmation was checked on the disks. With the trunks left open, four wakes of four caught up, each with one leg to another site. All three relays were then killed, and each had the save. With the trunks ended, two wakes of two did not catch up, and only the upgraded relay had it.

**Second reader** (a model): the second is as strict again. All phones wake for 40 s, no wake of 8 s may fail, and the tablet meets the cut-off relay more often than it first did.
