# Errors that single out one object

[The rule](../loss-and-progress-in-a-bucket.md) no longer takes 6 s of errors for a loss. Nobody else has read these changes yet.

| Check | Before | Now |
| --- | --- | --- |
| `an_object_whose_reads_keep_failing_is_refilled_even_if_no_listing_works` | An object that gave errors was refilled within 15 s. | One that ends early still is. One that gives errors is within 20 minutes. A new test forbids it within 14. |
| `a_read_error_that_passes_loses_nothing_and_costs_no_upload` | An error of 10 minutes could cost an upload. | Not even one of an hour may. After a long error, the relay has 3 minutes for its next try. |
| `a_put_fails_only_when_it_makes_no_progress` | It was an expected failure, with a wait of 200 ms. | It passes. The put still needs four times the wait, which is 500 ms, and the test's server has a receive buffer of 128 KiB. |
