# The upload to a good relay is cut in favour of one that crawls (open)

**Case:** good-upload-yields-to-crawler. **Found by** the tester of small relays and refills (a model), on 0de4695. It is new with 861a1b7.

**How it shows.** One relay takes 4 KB/s, and the other 100 KB/s but for 4 slow seconds. A 25 s wake passes on two thirds of a 1.5 MB photo, where it passed on all.

**Cause.** `node/sync/path.rs` takes any slow frame for a shared path, and the link that crawled first keeps the path for 30 s, whatever its pace.

**Why that change stays.** Without it, a phone on a slow path kept nothing of a photo in any wake. This bug costs a part of one wake.

**A cure to try.** Cut no link that has moved more than the path's holder in this wake, and free the path once its holder has confirmed nothing for some seconds.
