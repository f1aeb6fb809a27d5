# Checks that changed with the room for a take-over's tails, and with refused additions

| Check | Change |
| --- | --- |
| `a_recovery_ends_though_the_only_guardian_that_had_a_fact_without_its_tail_is_lost` | Its tail now fits the guardians' [room](../tails.md#a-take-over-with-no-bypass), so the second base was no longer needed. Their quota is a third in place of a half, and the demands are the same. With a half, a second test demands that they get the fact. |
| The case `sleeping-remover-starves-readded-tablet` | It took the addition for set-up. It now also accepts [a refusal](../bugs/sleeping-remover-starves-readded-tablet.md) that names the sleeper, and then adds the tablet once that has woken. Either way the tablet must get its data, and now also keep its seat after the sleeper's wake. Both requests are synced to the end, and not for a second. |

**Second reader** (a model): the test of the recovery is as strict. It has the same demands, and the two quotas pin the room from both sides.
The case is stricter about the seat, and looser in one thing: it no longer demands that the tablet can come back while the desktop sleeps. If the desktop is lost, it shows no way back at all.
The manual of 6ebbfb12 refused only an addition that races a removal, and promised that a sync cures that. Today's has lost the known issue, and does not state the new refusal.
To mend it, state the refusal and its cures in the manual, and add a run in which the desktop never wakes, is removed, and the tablet then gets its data.

**Mended.** The case goes on to a second run, in which the desktop never wakes and is removed, and the tablet then gets its seat and its data. `guarantees.md` states the refusal and both cures.

**Still looser.** Nothing demands that the tablet can come back while the desktop sleeps and keeps its seat. That is the fix's cost.

**Second reader** (a model), of the mending: stricter than 33531462. The first run keeps its demands, and adds the older value and the exact list of devices. The second run is new.
