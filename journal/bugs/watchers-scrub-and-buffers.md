# Missing events, a scrub that hung, and Python's buffers

Found by the testers of clients and of the operator's tools (models). No fix changes a format.

| How it showed | Cause | Fix | Shown by |
| --- | --- | --- | --- |
| After a lost data folder, reads became possible with no `Changed`. | Only facts that were indexed gave one. | The end of catching up gives `Changed` for all keys. | `tests/node/watchers.rs` |
| Nor after an old folder that lacked only a pending save (reads-resume-with-no-changed). | Reads then wait until a peer has been asked for that save. | The end of that wait gives one too. | `tests/node/watchers.rs` |
| Nor when a read had been `busy` for want of keys (by reading). | Only the facts that then opened gave one. | The phone notes the refusal, and gives one once reads work. | `a_device_that_has_lost_its_folder_waits_for_the_handovers_though_its_relay_is_wiped` |
| Nor on a removed device that had accepted twice (reseated-reads-with-no-changed). | It stayed ready, so nothing marked the end of its wait. | That refusal is noted too. | `tests/node/watchers.rs` |
| A device's own objection gave no `Asked`. | Only other phones' statements gave one. | Objecting gives one. | `tests/node/watchers.rs` |
| `scrub` hung if the disk took no writes for the repair (scrub-hangs-on-failing-disk). | It waited only for the phone to open again. | It also ends with the error of that opening. | `a_scrub_ends_although_the_disk_takes_no_repair` |
| `scrub --json` gave `damage: null` for damage that the phone met while it opened. | That repair fails no call, so nothing told of it. | The phone keeps it for the next `scrub`, which still reads everything (old-damage-skips-scrub). | `a_scrub_reports_damage_whichever_of_its_calls_meets_it` |
| `move out` failed once on a damaged store. | The call that meets damage fails, and the next opening repairs it. | The error says to run it again. | No test |
| Python's `put` of an `array("i")` or a view with rows raised `InternalError`. | The bindings gave the number of items as the length. | They give the number of bytes. | `test_bindings.py` |
