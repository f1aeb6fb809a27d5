# A case whose set-up needed the bug

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `stalled-patroni-loses-confirmed-uploads` | It waits until another copy has the lock, and not until that one is a primary. | The fix forbids that promotion, so the set-up could no longer end. Without the fix, the promotion follows the lock within the 5 s that the case then sleeps. Its faults and demands are the same. |
| The same | The Patroni stops 6 s before the etcd, and not 1 s after it. | If the third copy's lease ends first, the candidate no longer asks that copy, and takes no lock. So the set-up depended on chance: 2 of 6 runs had not ended it after 200 s, and CI failed once. Both still stand still together, through the upload. A first guess, that the relay's writes kept the third copy ahead, was wrong. |
| The same | It waits for a primary on a new timeline, and not for another copy. | The old primary may now win the next vote, having all writes. While it is a primary of the old timeline, the case waits as before. |
