# A command hung if `serve` was suspended while it ran

Found by the tester of apps (a model), as `serve-suspended-amid-command-hangs-it`.

**How it showed.** `sync`, a `put` from a pipe and a large `get` all hung for good, where the manual says 30 s.

**Cause.** Only the greeting had a limit, because a command could not tell a long call from a host that stood still.

**Fix.** A host sends an empty frame each second during a call, and a command gives up after 30 s of silence, at any step. It writes in parts that a socket takes whole, since a part that is half taken would wait twice.

**The same kind.** After a call had timed out, the next call could read the late answer as its own. A connection that has failed now fails every later call.

**Tests.** `a_command_without_a_timeout_outwaits_any_work_but_not_silence`, `an_answer_after_the_timeout_passes_for_no_later_calls`, `a_host_shows_life_during_a_call`.

**Cost.** Four writes in place of one for each 128 KiB of a large value. A `watch` through a suspended `serve` now ends too.

**Given up.** 30 s for each call: a repair or a move may take longer.
