# A restore succeeded with a bucket that lacked its objects

**Found by** a reading of the restore (a model).

**How it showed.** A backup has only the places of large values. With another bucket, `restore` reported that all had come back.

**Cause.** Nothing looked into the bucket.

**Fix.** After a mailbox's last page, the relay lists that journal's objects, and asks members for those that are missing. It does so itself, since the operator's machine need not reach the bucket.
`restore` goes on to the end, and then exits with 4 and the count. Rot in an object is found when it is read, as at any other time.

**Cost.** One listing for each mailbox that has objects. A restore needs the bucket to answer. An old backup may name objects that have since been deleted, and then exits with 4 too.

**Test.** `a_restore_names_a_mailbox_whose_objects_the_bucket_lacks`.
