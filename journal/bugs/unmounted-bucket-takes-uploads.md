# A relay moved confirmed uploads into an unmounted folder

**Case:** unmounted-bucket-takes-uploads. **Found by** the tester of the service (a model).

**How it showed.** The bucket's folder was an empty mount point for 4.5 s. The relay wrote a photo there, and dropped it from its store. No guardian could fetch it afterwards.

**Cause.** A put makes missing folders, and some S3 servers make a missing bucket. The relay trusted any put that succeeded, and looked for its marker only every 10 s.
A delete in an unmounted folder counted as done too, and a listing was checked only afterwards.

**Fix.** A put reads the marker, writes, reads the marker again, and then looks for the object and its length. The last step catches a folder that was away only during the write.
A listing reads the marker before and after, and a delete after.

**Test.** `a_folder_that_was_just_unmounted_takes_no_object`.

**Cost.** Three small requests for each object, in a row: about a quarter of a put's price on S3, and three round trips before a service confirms a large upload. Small saves never wait for the bucket.

**What stays.** A folder that is unmounted twice within one put, exactly around the second read, still deceives. A relay with no mailboxes that starts on an unmounted folder marks it.
Either way members refill the objects.

**Given up.** Writing through an open handle of the marked folder. It needs a second client beside the library's, and does nothing for S3.
