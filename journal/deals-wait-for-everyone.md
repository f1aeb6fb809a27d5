# A deal waits for every guardian, for a week

**Decision:** a device deals only with a fresh seal key from each guardian who stays, and a guardian approves only once each has said that its share opens. Each wait passes over a guardian after 7 days. This changes R10.

## The problem

Both steps went on because they had heard nothing. A guardian that had missed three challenges got a share that every old copy of its vault opens. And a quorum could approve a deal
before a guardian had said that its share was dead, so that a later recovery never ended.

## Argument

Eligibility and voting are unchanged. A device may propose later and a guardian may approve later, which the models of R6 to R10 already allow. A deal that some guardian has accepted is never held back,
since it may have won. Waiting without end would let one lost phone block every change that keeps it.

## What the plain rule got wrong

| Hole | Found by | Cure |
| --- | --- | --- |
| A key is fresh for three challenges, or 60 hours. Guardians who wake days apart never have fresh keys at once, so the week runs out on one who woke. | Reading | While a deal is open, one bit of each challenge asks guardians to keep 16 more keys. The first cure asked for the same key again instead. A tester (a model) showed that vaults copied during the wait then opened four shares, although their guardians had given proofs since. |
| A device that slept for a week after a lost challenge takes everyone for silent. | Reading | It never passes over t guardians. That many must wake before the deal can win anyway. |
| A proof and a `Ready` both need the photos, so a metered guardian held deals up. The simulated 300 days finished 124 operations, where the test asks for 140. | `years.rs` | A guardian that lacks facts gives its seal key, and its word on its share, in a statement of their own. The test passes unchanged. |
| A guardian with a dead share gives no proof, so the deal that should mend it would wait a week. | Reading | The same statement. A first draft passed such a guardian over at once, which sealed its share to the old key. |
| Two guardians are put back from backups, and the owner seats one afresh. The change would wait a week for the other, which has said that it can never answer. | Reading the promise check | Nobody waits for a seat that is reported lost. If only a copy said so, the device waits again after the original's next proof, but guardians do not. They first compared the report's version with the proofs', and the promise check stalled: a phone that has forgotten its seat reports with version 0. The model leaves this out. |
| A guardian that cannot catch up signed nothing, so it held deals up too. | The same | It now gives its key and its word while it is behind. |

The device needs no timer of its own. It already counts for how long each guardian has left its challenges unanswered, so one that has been gone for a week is passed over at once.

## The model check

`tests/agreement/deals.rs` has one guardian who stays, any message of which may be lost, and drives `Readiness::allows_approval`. No deal wins with a dead or old share of a guardian who was heard that week,
and none wins with one before a week has passed. It fails without the wait for the key, the kept keys, the wait for the word, the heeding of a refusal, or either fetch at the end of a week.

The simulator's `deals` checker first knew only `Ready`, and failed 3 of 700 seeds in which a guardian had given its word in the other statement.

## Cost

A change that keeps a sleeping guardian takes one week more, or two if the guardian's key was no longer fresh. Yeses that come before the last guardian has woken count a round later.
