# A patrol that failed waited ten minutes, and a sweep could make it fail

**Found by** CI, where `copy-deletes-originals-objects` once ended with "no patrol has counted the day".

**How it was brought back.** The case's last phase ran on the unchanged program, with a library that delays calls at random.

| Added | Runs | "No patrol has counted the day" | The objects stay |
| --- | --- | --- | --- |
| A busy machine, three days | 120 | 0 | Not looked at |
| A third of the syncs take up to 2 s, three days | 24 | 0 | Not looked at |
| Up to 1.5 s, and a third of the folders open up to 0.3 s late | 24 | 0 | 15 |
| That, with the wall clock two slices before slice 0 | 24 | 1, on the day of slice 0 | 16 |
| The same, on the mended program and the whole mended case | 24 | 0 | 0 |

CI kept no log of the relay, so this shows one way to its message, and not that CI took this one.

**Causes.**

1. The sweep of slice 0 deleted every half-written file under `waits/`, also the one that the patrol was writing. The log said "No such file or directory".
   Each inventory of a journal did the same to the objects that twins were writing. Which slice is swept depends on the wall clock, so the case could fail so only in 90 minutes of every 43 hours.
2. A patrol booked the next one before it began. So after any failure nothing was tried for ten minutes.
3. The case took each step of the clock for a counted day, and had one to spare. A step ends the requests that are under way, and the patrol rightly counts no time across that.

**Fix.** A sweep removes a half-written file only when no write can still be waiting for it. A deleted identity's go at once, as before.
A patrol books the next when it has ended. The first failure begins the pauses anew at 5 s, and they grow again to ten minutes.
The cases read the relay's own count, and let days pass until that has grown ([changed check](../changed-checks/counted-days.md)).

**Tests.** `a_patrol_that_fails_is_tried_again_within_seconds_and_then_ever_more_rarely` and `a_listing_spares_a_file_that_another_relay_is_writing`.

**Cost.** A bucket that begins to fail gets about 15 more listings in the first 20 minutes. What a crash has half written stays for up to two days.
