# The daily warning of low space was used up by commands that did not show it

Case: space-warning-is-swallowed. Found by the tester of earlier leads (a model).

**How it showed.** At 93% of the quota, `sync`, `put`, `status` and `serve` said nothing, and nor did a `watch` after them on that day.

**Cause.** The warning was only an event, and counted as given whether or not anyone listened.

**Fix.** It is also a state, `space_low`, which `status` shows each time. `serve` logs the event.

**Test.** `status_warns_of_a_nearly_full_journal_each_time`.

**Cost.** One more field in `Status`.
