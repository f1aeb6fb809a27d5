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

Errors that single out one object, and a put's progress, are in [an entry of their own](../loss-and-progress-in-a-bucket.md).

**The failed write's delete** skips the [warrant](../warrants.md), since no store can name that object. A machine that is cloned with its memory amid that very write is the exception, and members would refill those 4 MB.

**Other paths to the same faults.**

| Fault | Fix | Rejected |
| --- | --- | --- |
| An object that alone took over 3 s to begin was refilled. | A time-out is no loss. The object's next read may take 15 s. | Failing the probe for 30 s, as after throttling: one object that hangs would hold up all of its journal's hauls. |
| A server that pages only by `marker` showed one page. | `pages.rs` makes a token of the last key, and signs the next request again. A page that brings no later key is an error. | Refusing it at the start, which needs objects to list. |
| `https://BUCKET.HOST` was refused. | An address with no path names its bucket by the host. | |
| A new relay failed its start behind a dead name server. | It waits for the name before its first request. Pushes and the bucket share `names::of_host`. | |
| Versioning that was turned on later kept what was deleted, unseen. | Deletes wait, and the bucket has a fault. The verdict may be a minute old. | Only a warning: nothing would find that version again. |
| `--mark-bucket` as root made folders that the relay could not write to. | It is refused. | Changing their owner, as root and in a folder that another user controls. |

**Tests.** `bucket/tests/s3.rs`, `credentials_are_read_again_and_the_last_whole_ones_stay`, `an_object_that_a_listing_leaves_out_is_not_uploaded_again` and `writes_that_keep_failing_are_tried_ever_more_rarely`.
