# One object that hung kept other people's photos pending

**Found by** the tester of clients and connectors (a model).

**How it showed.** Gets of Ann's object never answered. Bob shared her guardians, and his photo was still pending after 33 minutes.

**Cause.** Each time-out put the whole bucket down for up to a second. Bob's transfer came next on each link, in just that moment.

**Fix.** Only an object's first time-out speaks for the bucket.

**Tests.** `an_object_that_is_late_again_does_not_put_the_bucket_down` and the case of this name.

**Cost.** If only such objects are read, a bucket that hangs is noticed by the look for its marker, within 13 s. Bob's photo still waits 15 s behind Ann's in each wake.
