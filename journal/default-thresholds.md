# Default thresholds that outlast one snapshot

**Decision:** from six guardians on, the default threshold is the lowest at which any two quorums share two guardians: 4 of 6, 5 of 7, 5 of 8 and 6 of 9.

## The problem

The default was just over half. At 4 of 7 and 5 of 9, two quorums may share a single guardian. With that guardian put back from a snapshot of its whole disk, and the
relays wiped, two recoveries won on the real programs (snapshot-of-one-in-seven-wins-twice). Nothing inside a disk can notice such a snapshot.

## Options

| Option | Verdict |
| --- | --- |
| A guardian votes only after it has heard from a quorum | A snapshot sees just what a sleeper sees, and a sleeper must be able to help a recovery. |
| Refuse 4 of 7 and 5 of 9 | Stored chains have them, and an owner may prefer to outlast a third lost guardian. |
| Refuse 3 of 5 | 4 of 5 outlasts only one loss. So five guardians stay at 3, and `found` advises a sixth. |
| **Change only the default** | Seven or nine guardians outlast one loss fewer than before, and still two or three. |

## The model check

`tests/agreement/snapshots.rs` drives the production step. A forgetful guardian may go back to any vote that it ever had, at any time and any number of times.

| Roster | Forgetful | Result |
| --- | --- | --- |
| 4 of 6, three ballots | 1 | 204,990 states, one decision |
| 5 of 7, 5 of 8 and 6 of 9, two ballots | 1 | 4,290 to 11,619 states, one decision |
| 3 of 5, 4 of 7 and 5 of 9 | 1 | Two decisions, after 11 steps at 3 of 5 |
| 4 of 6 | 2 | Two decisions |

A breadth-first search for the failure at 5 of 9 had not ended after a minute. Depth first, all four take under 2 s.

The ignored search of 4 of 6 in four ballots was stopped after 3.8 CPU hours and 12 GB. It had reported no failure, and had not ended.
