# Checking what a phone claims

## Problem

0.5.0 passed more than 100,000 hostile seeds and still gave wrong answers in ordinary life. `sync` said "caught up" over a
dead link, an old home showed an old value, and a corrected clock ended a waiting period. The simulator could not have seen any of it:

- It never called `sync`, `wait` or `health`, so it checked no claim but an acknowledgement.
- It read values only from a phone that gave a view. A removed phone refuses its view, and still lists its values.
- No phone was metered, no roster had a waiting period, and a trial lasted minutes.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| How do the new things happen? | Between the storm's moves, from dice of their own, on 3 seeds in 5. | As moves of the storm they would have thinned out the faults, and drawn every old seed anew. |
| What is a phone owed when it has caught up? | What a peer had on its disk both as the wake began and as it spoke. | "All that was acknowledged" is too much: the only peer in reach may be an empty relay. Either moment alone is too much as well, since disks are wiped and refilled. |
| Which peers count? | Those of which a frame was sent after the wake began, and arrived. | The checker sees both ends of each link, so it needs nothing from the phone's own bookkeeping. |
| How is a wait measured? | In the simulator's time, from the call that can have started it. The 30 and 90 days are written in the checker. | A wrong limit in the code must not move the check. |
| What does a closing cover, now that logs retire? | The ancestors of its heads, worked out from the runs seen on the wire, and orphans that a base among them has passed over. | Asking the journal for ancestors would trust the code that changed. The old check, log by log, failed 246 seeds in 1,000. |

A seed now takes about 0.34 s of one core, where 0.5.0's took 0.14 s, both on a busy machine (seeds 0 to 99).
It sends 38% more frames, and most of its time is still the product's own signatures.

## On the old logic

The checkers were first run on `4ca2298`, which has 0.5.0's wakes and views, with `is_idle` and `is_caught_up` as the claim. Of seeds 0 to 999, 354 failed.

| Seeds | Checker | Fault |
| --- | --- | --- |
| 292 | `wakes` | Caught up, though no peer had spoken in that wake. |
| 7 | `wakes` | Caught up, though no peer had its pending saves. |
| 2 | `wakes` | Caught up without facts that a peer had shown it. |
| 39 | `shows` | An epoch fell. |
| 14 | `health` | A clock that was set back made old evidence new. |

The first failure ends a seed, so the commonest fault hid the others. Each was therefore planted by itself in the mended code.

| Planted bug | First seed reported | Caught by |
| --- | --- | --- |
| `trust-an-earlier-wake` | 2 | `wakes`: level with nobody |
| `caught-up-after-a-cut` | 931 | `wakes`: it lacks facts that a peer showed |
| `caught-up-while-metered` | 118 | `wakes`: no peer has its pending save |
| `wait-ignores-orphans` | 259 | `durable`: a latest value is on no quorum |
| `old-home-shows-old-values` | 151 | `shows`: a value is gone |
| `old-folder-shows-old-roster` | 25 | `shows`: an epoch fell |
| `recoverable-for-ever` | 1 | `health` |
| `waits-by-the-wall-clock` | 25 | `waits`: a yes was held back 12 s of 60 |
| `leave-without-notice` | 9 | `waits` |

All but `old-home-shows-old-values` were run before wire 3.

## What they found in the new code

| Fault | Seen on |
| --- | --- |
| A full peer was asked for ever. | 5 seeds in 1,200 |
| A device was level with a metered holder that had not taken its large save. | 3 in 1,000 |
| So it was with a phone that only asked to recover, with a guardian that had left, and with peers that had all said `full`. | About 1 in 400 |
| A data folder that was put back gave an old challenge's proofs the time of the new one. | 3 in 1,200 |
| A home that was put back to before it knew a journal, and then invited again, showed epoch 0. | 1 in 600, and four runs of the promise check |
| After wire 3: a word that a peer had sent before the wake began counted as evidence. | About 1 in 2,000 |

The false wakes share one cause: a peer counted as level because nothing more was under way with it, and not because it had shown that it held the same.

## Wrong guesses

- The first form of `old-home-shows-old-values` was not caught in 2,000 seeds, and I took the story to be too rare. The bug was no bug: it
  removed two guards, and a third still refused the read. Running the planted program by hand showed that. The story was made commoner all the same.
- Two of the first "false wakes" were the simulator's. A node that reopened after a disk error forgot that it was in a `sync`, and so did not flush at its end.
  A real `sync` fails on a disk error, so such a wake is no longer judged.
- A recovery that the calm did not require ended after its 60 s of waiting, just as the calm demanded silence. The calm now lets the waiting period pass first.

## Not checked

A wake is judged only on a phone that is active before and after it, and only by facts and commits, not by receipts or votes.
