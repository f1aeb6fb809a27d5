# `wait` says that a phone without a seat is catching up

**How it showed.** A restored device accepted a new invitation and was never added. `wait` timed out with "catching up", which no sync ends.

**Cause.** `wait_for` had one message for `Invited`, `Recovering` and `CatchingUp`.

**Cure.** `Invited` has its own, which names `devices add`. The command still waits, since the addition may be on its way.

**Other calls,** such as `get`, went on answering `Busy::CatchingUp` in that phase. They now answer `Busy::Invited` (c1ba7b3a), which `a_phone_that_is_only_invited_waits_for_a_seat` tests.
