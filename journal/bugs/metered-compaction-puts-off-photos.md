# A metered device's compaction put off the values that it lacked

Found by the hostile simulator (`months`, seeds 8, 17 and 28 at 41f5bb2). 0.6.0 has the same line.

**How it showed.** A replaced photo counted against the quota for up to 145 days, where the manual gives 118 (P51).

**Cause.** A device gathers replaced values for 21 days before it names them, and any committed compaction began those days again. A metered
device names only what it has fetched, so its compaction left the photo out and still made the other device start over.

**Fix.** The days begin again only if the compaction's heads cover the large values that are settled on this device, or if it then finds nothing left to name.

**Test.** `a_metered_devices_compaction_does_not_put_off_the_photos_that_it_lacks`.

**Cost.** One more compaction, if a large value settles while another is being agreed. No format or rule changes.

**Given up.** Never beginning again on another device's compaction: two devices would then make twice as many commits.
