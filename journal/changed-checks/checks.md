# The promise check, the history checker and the upgrade check

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `promise_check/wire.py` | A call goes over the wire of the phone that made it, whichever wire it dialled. | Stricter: cuts and delays no longer leak. No seed, timing or limit changed. `acknowledge-at-two` still fails it. [The trials](../promise-check-false-alarms.md) |
| `promise_check/check.py` | A repair's copy counts as the put that it copies. | Weaker only for programs up to 0.7.0, whose rule R14 makes such copies. The copy needs the same phone, key and bytes, and a harm while the put was pending. A new lie in `doctor.py` tests that. |
| `check_history.py` | A wake that no push explains is a violation, and no window. `on_time` and the floors go by the script's own windows. The figures with the wakes are now named `woken_on_time` and so on, and `--min-on-time` bounds both. | Stricter. On 90 histories, 80 of them damaged at random, it failed each that the earlier checker failed. The figures were the same, except where a wake had lost its push. |
| `promise_check/upgrade.py` | It adds a compaction that has served 20 of 30 days, three moves, and a relay that must hand on the pending saves alone. | Stricter. With 0.7.0 as the new program it fails, since values go while a device is silent. 0.5.0 had no moves, and counted waits by the wall clock, so from it the wait is served after the update. |
| `benches/` | A build with debug assertions runs each at a small size. | `cargo bench` keeps its sizes. The cold storm now makes at least one upload, and the memory of idle phones cannot underflow. |
