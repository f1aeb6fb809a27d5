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

## The sweep

`known-issues/faults/time_slow_relay.py` makes one row, on the real programs. Three devices of one journal each save six times a second, three more of it wake, and nine other people save and wake. All know the three addresses, and a wake may take 10 s.
The fault lasts 40 s. For links, the seconds are the round trip, and their connections break when it ends. The cell is back once it is whole and each `/health` is 200.
Each row is one run on a busy machine: before with a release build, and after with a development build. The load is light, so this shows nothing about a cell near its ceiling.

| Slow | s | Failed wakes before | Slowest before, s | Failed wakes after | Typical, s | Slowest, s | Slowest news, s | Back after, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One disk | 0.1 | 0 of 887 | 0.41 | 0 of 812 | 0.01 | 0.41 | 0.31 | 0.0 |
| | 0.5 | 0 of 927 | 1.63 | 0 of 905 | 0.00 | 1.54 | 0.04 | 2.3 |
| | 1 | 0 of 970 | 1.20 | 0 of 925 | 0.01 | 1.19 | 1.07 | 5.4 |
| | 3 | 0 of 934 | 1.20 | 0 of 925 | 0.01 | 1.21 | 1.18 | 7.2 |
| | 8 | 0 of 962 | 1.19 | 0 of 966 | 0.01 | 1.17 | 1.17 | 6.3 |
| | 30 | 0 of 973 | 1.16 | 0 of 925 | 0.01 | 1.22 | 0.04 | 26.2 |
| Its links to its twins | 0.1 | 0 of 926 | 0.51 | 0 of 829 | 0.01 | 0.50 | 0.44 | 0.3 |
| | 0.5 | 0 of 752 | 4.87 | 0 of 833 | 0.01 | 1.21 | 1.12 | 0.3 |
| | 1 | 1 of 476 | 10.00 | 0 of 893 | 0.01 | 1.21 | 1.40 | 2.1 |
| | 3 | 13 of 520 | 10.00 | 0 of 890 | 0.01 | 2.21 | 2.27 | 5.2 |
| | 8 | 0 of 902 | 2.26 | 0 of 890 | 0.01 | 2.21 | 2.13 | 5.4 |
| | 30 | 0 of 929 | 2.20 | 0 of 980 | 0.01 | 2.18 | 0.05 | 1.1 |
| All its links | 0.1 | 0 of 781 | 0.63 | 0 of 784 | 0.01 | 0.71 | 0.46 | 0.2 |
| | 0.5 | 0 of 822 | 1.87 | 0 of 808 | 0.01 | 1.53 | 0.06 | 0.2 |
| | 1 | 0 of 889 | 2.02 | 0 of 916 | 0.01 | 2.20 | 1.53 | 2.4 |
| | 3 | 0 of 966 | 1.02 | 0 of 832 | 0.01 | 1.05 | 1.03 | 5.6 |
| | 8 | 0 of 863 | 1.02 | 0 of 874 | 0.01 | 1.04 | 0.06 | 6.0 |
| | 30 | 0 of 889 | 1.02 | 0 of 866 | 0.01 | 1.04 | 1.19 | 0.4 |

With one slow relay no wake fails any more, and the cell is back within half a minute. After the slowest disk it waits for the last sync. The failures before were [a far relay that kept its phones](bugs/far-relay-keeps-its-phones.md).
The aim was that one slow relay costs a wake 2 s at most. The slowest take 2.2 s: a relay counts as cut off after 2 s, and the phone then dials again.

| Slow | s | Failed wakes before | Slowest before, s | Failed wakes after | Typical, s | Slowest, s | Slowest news, s | Back after, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All three disks | 0.3 | 0 of 354 | 2.06 | 0 of 347 | 0.73 | 3.00 | 2.24 | 0.0 |
| | 0.6 | 1 of 173 | 10.00 | 0 of 207 | 1.65 | 4.47 | 4.15 | 2.3 |
| | 1 | 6 of 89 | 10.00 | 2 of 113 | 2.91 | 10.00 | 12.01 | 6.2 |
| | 2 | 25 of 47 | 10.00 | 22 of 54 | 7.90 | 10.01 | 32.26 | 6.4 |
| Two disks | 1 | 8 of 127 | 10.00 | 0 of 140 | 2.49 | 7.01 | 6.68 | 6.2 |
| | 3 | 31 of 47 | 10.01 | 28 of 44 | 10.00 | 10.01 | 41.59 | 8.3 |

With syncs of 0.6 s, no wake failed in four runs after the fixes, and the slowest took 4.5 to 5.6 s. On 1f96463d, none of 218 failed in one run and 2 of 158 in another. With syncs of 1 s, 20 of 70 failed there.
The longer wait alone had left the slowest at 9.5 and 10 s. The rest came from [pages that share the answer's round, and from timing each sync at its end](bugs/slow-disks-fail-a-busy-journals-wakes.md), which were not timed apart.

## What stays open

From syncs of 1 s on two or three disks, wakes of 10 s still fail. Other runs with 1 s on all three had up to 4 of 105 fail. With syncs of 2 s or 3 s, a quarter to two thirds did, which is no clear gain.

- A busy journal's wake needs two rounds of up to three syncs each: one for the question, and one for what others have saved meanwhile. An answer from the mailbox as it was at the first would spare the second, but a mailbox keeps no older state.
- In the first seconds no slow round has ended, so a phone is refused after 2 s, and may be shed to a twin that has yet to notice. A relay could wait on while its own sync is long and both twins say that they are late.
  That was tried, by counting such a sync as a round. The expected failure then passed, but only because its relays have no trunks. With trunks and syncs of 2.5 s, the phone heard `Elsewhere` and got no answer, with the change as without it. So it was dropped. A cure must first keep a relay from shedding to a twin whose own sync has just become long.
