# Another device's save was called lost

Found by the tester of clients (a model).

**How it showed.** `save_state` and `wait_acknowledged` said `Lost` for an acknowledged save, on a second device that had not synced yet.

**Cause.** Every save that a caught-up device did not hold counted as lost, whoever had made it.

**Fix.** Only the phone that wrote a log calls a save in it lost. To any other device, a save that it lacks is pending.

**Test.** `a_save_that_a_device_has_yet_to_fetch_is_not_lost`.

**Cost.** None. `NotFound` was tried first, but it ends a wait that the next sync would satisfy.
