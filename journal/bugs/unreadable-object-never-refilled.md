# An object that came as an error was never refilled

**Case:** rotten-s3-object-never-refilled. **Found by** the tester of the service (a model).

**How it showed.** One sector of SeaweedFS's volume became zeros, and it cut each get of that object short. Guardians' `sync` failed for good, and the photo stayed pending.

**Cause.** Only an absent object or a wrong hash counted as a loss. Any error counted as an outage of the whole bucket. A listing that failed also held up the refill of an object that was known to be lost.

**Fix.** After a failed read, a haul reads that object again. Three failures, 3 s apart and each followed by a good read of the marker, count as a loss. That covers `EIO` in a folder and a read that hangs.
Nothing is dropped on that verdict: the object is still tried, and goes only once a member has sent its bodies.

**Tests.** `an_object_whose_reads_keep_failing_is_refilled_even_if_no_listing_works`. [A later rule](../loss-and-progress-in-a-bucket.md) waits for a quarter of an hour in place of those 6 s.

**Cost.** Up to three reads of 4 MB after a failed one. An error of over 6 s that passes may cost one member a needless upload of that object.

**Given up.** Sorting errors by their text or status: SeaweedFS's was a closed connection. An import still stops at such an object, and now names it.
