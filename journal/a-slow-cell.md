# A slow cell slows down, and comes back

**Decision:** a phone waits for a round three times as long as the slowest recent one took, between 2 s and 10 s. While a twin is in time, it waits 2 s as before.

## The problem

A round of a busy mailbox takes up to three syncs: one that is under way, the twin's that is under way, and the twin's next. With syncs of 0.7 s that passed the 2 s after which a relay said `busy`.
The phone then asked again and waited for a new round, so a cell whose disks were all slow served ever fewer phones, and did more work for them.

| Option | Verdict |
| --- | --- |
| Always wait 10 s | Not built. A mailbox whose round cannot end, as after a lost pull, would hold each phone for that long. |
| Wait while a twin speaks | Not built. A twin whose syncs take 2 s counts as silent. |
| Scale the wait with this relay's syncs | Not built. That misses two slow twins beside a quick disk, and long ways. |
| **Scale it with the rounds that have ended** | Chosen. One number covers all of those, and a cell whose rounds take under 0.67 s behaves as before. |

The wait shrinks by a second in four, and a round is given up after twice the wait. The door still narrows once a question has waited 2 s, unless the disk is slow.
Under overload, phones now wait where they were refused and asked again. That has not been measured at full size.

No round, verdict or message between twins has changed.
