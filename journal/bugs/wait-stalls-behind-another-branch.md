# A wait for an acknowledged save stalled behind a wait for another

**Found by** the tester of clients (a model), by reading.

**How it showed.** Two callers waited for saves of one log, and the earlier save stayed pending: it was on another branch of a fork, or had never arrived. The later one was acknowledged, but its caller was not told.

**Cause.** The driver looked no further than a log's first pending save.

**Fix.** It stops there only if the phone holds that save, and the log has not forked.

**Test.** `a_wait_for_a_save_is_not_held_up_by_one_for_a_save_that_it_does_not_follow`.
