# A bucket that refused every write fired no alert

**Case:** unwritable-bucket-fires-no-alert. **Found by** the tester of the operator's tools (a model).

**How it showed.** Root marked a folder for a relay with a user of its own. No object was ever written, and `kinfold_bucket_up` stayed 1.

**Cause.** The metric followed only the search for the marker. Refused deletes were just as silent.

**Fix.** It is also 0 while the last put or the last delete has failed, for two minutes at most unless it fails again. Reads go on meanwhile. KinfoldBucketFailing covers failures that hit only some journals.

**Test.** `a_bucket_that_takes_no_object_has_a_fault_but_is_still_read`.

**Cost.** None. **Given up.** A small trial write: a full bucket may take it, and refuse objects.
