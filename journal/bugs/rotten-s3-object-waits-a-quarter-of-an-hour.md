# An object that SeaweedFS cuts short waited 17 minutes for its refill

**Found by** the earlier case `rotten-s3-object-never-refilled`, which passes on 1f96463d and failed on 9aaeba79.

**Cause.** An answer with no byte had [stopped counting](../loss-and-progress-in-a-bucket.md), because a server that cut every body for 20 s made phones upload all again. The case was given up for that.

**Fix.** Both can hold. Such an answer counts again, three times seconds apart, but only if a new object of one byte beside it is then read back whole.

**Tests.** `an_object_that_ends_early_is_refilled_within_seconds_unless_all_would`, and that case. Only the case was seen to fail.
`a_read_that_breaks_off_goes_on_until_it_gets_no_further` expects `Miss::Short` again, as it did at 1f96463d.

**Cost.** One put, get and delete for each try of such an object.
