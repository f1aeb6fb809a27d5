# A removed phone that cancels its recovery, or loses two, stayed `invited` and read nothing

**Found by** the tester of the fixes to values and recoveries (a model). The case of this name shows it, also on 1f96463d.

**Trigger.** Plain use. A removed tablet holds a save that only it has. It asks to recover, and then runs `operations cancel`. A guardian change later makes sure that the request can never win. The same follows with no cancel, if it asks with an old link, then with a fresh one before it syncs, and that request loses too.

**Expected.** It is `removed` again, and reads and exports, as it does without the cancel.

**Came.** The operation is `refused`, and the phone is `invited` for good. `get` and `export` say "waiting for a seat". Low: `export-stale` still works, though no message names it.

**Cause.** Only `refuse_request` (`owner/operations/recovery.rs`) takes back `ready`, and only for an open operation. A cancelled or replaced request's key stays `unseated` even after its generation has ended. The journal's "Cost" has the phase after two requests, but not that reads stop, nor the cancel.

**Repeats** every time. The control does not cancel.

**Fix.** A phone that was ready until it asked is `removed` again, and reads, whenever it has no open request and no seat. It keeps the request's key, and still waits for a base if that wins after all.
Keeping the generation with that key would have needed a new field, and reads would have waited for a guardian change.

**Test.** `a_removed_device_shows_its_data_once_it_has_cancelled_its_recovery_which_may_yet_win`.

**Cost.** None.
