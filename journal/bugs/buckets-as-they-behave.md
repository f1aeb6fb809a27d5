# Buckets that differ from Amazon's, throttle, or are slow

Nine faults from other systems' public bug reports showed on 0.9.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A server that answers a range with the status 200 took every photo and gave none back. | A write was checked with a HEAD, which no real read uses. | The object's end is read back as any body is. `dialects.rs` also takes such an answer, and cuts the range out of a whole object. |
| A refused HEAD added a copy every 3 s. | Each try had a new name, and no back-off. | S3 gets no HEAD but after a failure with no status. A failed write deletes its object. Hauls that leave work back off to 128 s. |
| A minute of `503 SlowDown` had a phone upload 40 MB. | Three failed reads were a loss if the marker could be read. | None counts for 30 s after a 429 or 503, nor unless a missing key beside the object gets a clear answer. |
| A cut listing had a phone upload 30 MB. | An unlisted object was lost. | It is read first. |
| A gateway's page with the status 200 kept a relay from starting. | It passed for an empty listing. | A listing must be one, and a whole object must have an ETag and not be HTML. |
| A folder's empty key hid the marker. | Any listed key was the relay's. | Only names of the relay's form count. |
| Eight puts on 10 Mbit/s all timed out for good. | Each had 15 s. | A put that runs out of time doubles the next one's. Reads and listings need only go on. |
| A dead first name server cut the bucket off. | The late answer was dropped with its request. | The bucket uses the phones' look-ups. |
| A session token expired. | Credentials were read once. | They are read again, and the last whole set stays. |

**Kept against the plain rule.** "Only a clear absence or a wrong hash is a loss" would undo [the refill of an object that its server cannot read](unreadable-object-never-refilled.md). So repeated errors still count, but only when they single out the object.

**The failed write's delete** skips the [warrant](../warrants.md), since no store can name that object. A machine that is cloned with its memory amid that very write is the exception, and members would refill those 4 MB.

**Left.** An object that alone takes over 3 s to begin is still refilled. A server that pages listings only by `marker` shows the first page of warrants, so it frees 1,000 objects a week.
A put's progress is not measured, because the S3 client does not show it.

**Tests.** `bucket/tests/s3.rs`, `credentials_are_read_again_and_the_last_whole_ones_stay`, `an_object_that_a_listing_leaves_out_is_not_uploaded_again` and `writes_that_keep_failing_are_tried_ever_more_rarely`. The slow path and the name server have none.
