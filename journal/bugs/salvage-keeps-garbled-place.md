# A salvage keeps a garbled place

Found by the tester of cells (a model). It came with [keeping what is signed](../keeping-what-is-signed.md).

- **Showed:** one bit rots on one relay, in the offset or length of a body that lies in the bucket. The cell says `whole`, but no wake through that relay gets the confirmed photo.
- **Cause:** a run's signature covers each body's hash, but not its object, offset or length. The scrap came back as sound, so the digest equalled the twins' and they never gave their row.
- **Fix:** a scrap with places stays in its tail until a haul has read its object and found each body there by its hash. It goes if a twin or a member gives the facts first. That also covers a scrap whose places are out of date.
- **Other unsigned parts,** by reading: a segment's index and a scrap's key are not used when it comes back. All else goes through the checks of a phone's goods, and places are the one thing that no phone may send.
- **Tests:** `a_scraps_places_count_only_once_the_bucket_has_shown_them_to_be_sound`, and the case `salvage-keeps-garbled-place`.
- **Cost:** one read of each object that a scrap names, again at each question while it waits. Facts that only scraps have wait for the bucket.

| Option | Verdict |
| --- | --- |
| Drop all scraps with places | It loses a pending photo after rot on both relays that have it. |
| Let twins refill first | If the sound twin is away, the garbled place still comes back, and spreads. |
| List them with the runs that are set aside for a lost object | That list goes by the last fact, so a garbled scrap would hold up a sound row of the same run. A second salvage drops it, too. |
