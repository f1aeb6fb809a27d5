# A pipeline on one home emptied the value that it edited

**Cases:** pipeline-empties-value, token-pipeline-deadlocks, failed-get-append-replaces-value. **Found by** the testers of the command line and of the clients (models).

**How it showed.** `kinfold get note | sed ... | kinfold put note` hung for 30 s, saved an empty value and exited with 0.

**Cause.** `put` held the phone while it waited for input, so `get` gave up. `put` cannot tell that end of a pipe from any other.

**Fix.** Without `serve`, `put` reads a pipe to its end before it takes the phone. A `get` into a pipe can fail for other reasons, or be killed.
So it keeps a locked mark in `run/` while it works, and removes it if all goes well. At its pipe's end, `put` saves nothing if a mark has
lost its lock since `put` began, or is from the second before and fits: it is of that very pipe, its `get` was mistyped, or the pipe was empty.
The tester of cancels and restores (a model) found the need for two of those. A mark of a named pipe counted for ever (fifo-refused-for-good), and a mistyped
`get` can fail before `put` has started (quick-failure-passes-filter).
The tester of the clients and connectors (a model) found two more. A `put` can start long after its `get` has failed (late-put-empties-value), so a pipe with no name counts failures
from when it was made. And a mistake before `get` or `--home` hid them from the parser (misplaced-option-empties-value), so those words are now looked for anywhere.
`nothing_is_saved_however_long_after_its_get_has_failed_a_put_starts` shows both, on real processes.
A filter can start late too (late-filter-empties-value, from the tester of addresses and restores, a model). So an empty pipe is refused after a failure of any age, and that uses the mark up:
`an_empty_pipe_is_refused_once_after_any_get_into_a_pipe_has_failed`.
`admit`, `devices add`, `requests` and `recover` had the same order, and now read their token first.

**Tests.** `local::a_command_that_waits_for_its_token_keeps_no_other_out` and the two in `pipes`, and `an_earlier_failure_counts_only_if_it_is_recent_and_fits_the_pipe`. The first of those also took over the check that a command which holds the phone
keeps others out with a clear message, from the test of a `put` that is cut off, which now holds nothing.

**Cost.** Past 1 MiB the input waits in a file with no name in the home, which needs that room. A `put` from a pipe can be `busy` because of another pipeline's `get`.

**Given up.** Reading only the first piece early: in `(get a; get b) | put c` the second `get` would still be shut out, and half would be saved.
Refusing every empty pipe broke programs that save empty values that way.
Refusing only empty pipes after a failed `get` missed `{ get note; echo more; } | put note`, and any filter that prints something for no input.
Naming the key in the mark would spare other pipelines, but miss `get a | gzip | put b`.

**Limit.** `put` cannot know that some other program in its pipeline failed. `put --replaces` and `--history` guard against that.

**A bystander** (other-pipe-uses-up-mark, found by the tester of the clients' record, a model). Another `put` with an empty pipe deleted a failed `get`'s mark, to be refused only once. The slow
pipeline of that `get` then found none, and replaced the value. A mark is now made read-only when it is spent, and stays. The test is `a_failure_stops_one_later_empty_pipe_and_still_its_own_pipeline`.

**A quick failure** (quick-busy-get-passes-filter, from the same tester). A `get` that failed before `put` had looked, behind a filter that prints something for no input, passed for an earlier command's: 77 of 300 runs on a
loaded machine. A failed `get` into a pipe now ends 100 ms later, and dates its mark halfway. Any mark that is newer than the pipe then counts. The pipe's age is its time of access, since writes change the others.
The test is `an_earlier_failure_counts_only_if_it_is_recent_and_fits_the_pipe`.
That fix at first kept the mark locked for those 100 ms after deleting the earlier ones, and let a mark from a fast clock stop every pipe (second-failed-get-hides-first and future-mark-blocks-pipes, found by
the tester of that fix, a model). The mark is now unlocked first, only older ones are deleted, and one from the future does not count.
