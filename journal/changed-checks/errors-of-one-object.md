# Errors that single out one object

[The rule](../loss-and-progress-in-a-bucket.md) no longer takes 6 s of errors for a loss.

| Check | Before | Now |
| --- | --- | --- |
| `an_object_whose_reads_keep_failing_is_refilled_even_if_no_listing_works` | An object that gave errors was refilled within 15 s. | One that ends early still is. One that gives errors is within 20 minutes. A new test forbids it within 14. |
| `a_read_error_that_passes_loses_nothing_and_costs_no_upload` | An error of 10 minutes could cost an upload. | Not even one of an hour may. After a long error, the relay has 3 minutes for its next try. |
| `a_put_fails_only_when_it_makes_no_progress` | It was an expected failure, with a wait of 200 ms. | It passes. The put still needs four times the wait, which is 500 ms, and the test's server has a receive buffer of 128 KiB. |

An answer that gives no byte, or none in time, is now such an error too.

| Check | Before | Now |
| --- | --- | --- |
| `an_object_whose_reads_keep_failing_is_refilled_even_if_no_listing_works` | An object that ends early was refilled within 15 s. | That half is gone, since the mailboxes see only an error. It is refilled within 20 minutes, and not within 14. |
| `a_read_that_breaks_off_goes_on_until_it_gets_no_further`, `an_object_that_is_slow_to_begin_is_not_blamed_and_is_then_waited_for` | The reads gave `Miss::Short` and `Miss::Late`. | Both give `Miss::OutOfReach`. |
| The case `rotten-s3-object-never-refilled`, which is not in this repository | A photo whose object SeaweedFS cuts short was acknowledged within five rounds of wakes. | The rule forbids that. It takes about 17 minutes. |

**A second reading** found the tests as the rows say, and as strict about the new rule. It did not read the case. Two changes have no row, and neither hides a fault:
`a_put_on_a_slow_path_gets_through_in_the_end` gave way to the stricter test of progress, and the test's rclone caches listings for 10 ms.
The bound of 14 minutes is tested only while listings work.
