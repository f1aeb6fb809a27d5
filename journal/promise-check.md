# Checking the promises from outside

The hostile simulator and `tools/check_history.py` were the only judges of the promises. The first
was written beside the code and never starts the program. The second sees only what the fleet's
actor reports. So this check was written from the manual, and sees only what a user sees.

```sh
cargo build --release -p kinfold-cli
python3 -m tools.promise_check --seed 1 --seconds 60    # 2 to 3 minutes, about 2 GB in $TMPDIR
python3 tools/odd_scripts.py --seeds 1 200              # add --real for `fleet run`
```

## What is promised, and what would refute it

| Promise | A violation in the record |
| --- | --- |
| Acknowledged means durable | A save begun and acknowledged while two guardians were in reach, or after its device's removal was done. An acknowledged value that cannot be read after the disaster. |
| One state, never backward | A settled list that lacks what that phone had shown or reported, unless a later write may have replaced it. A replaced value that returns. Bytes that nobody saved. A falling epoch. Devices that still differ once it is calm. |
| One commit for each prior state | Two proposals on one prior state in any phones' chains. Two operations done on one. One both done and refused. |
| Recovery is whole or refused | A recovered phone's first or last list lacks an acknowledged save. A read before it is done. Two winners from one link. A phone with two yeses that holds one fact. |
| Bounded memory | A peak of over 64 MiB in a phone, or 256 MiB in a relay. |
| Faults cost only time | Anything not done in 120 s, a node that exits by itself, an exit code outside the manual, or a failed guardian that its owner still counts on. |

## Method

Two relays, six guardians and three owners with two devices each run as `kinfold relay` and
`kinfold serve`. Each phone reaches each relay through a wire of its own, which can swallow bytes.
Twelve threads put, delete, list and get through the client, and one call in ten comes from a
removed device or an unfinished recovery. Each owner meanwhile races rotations, swaps devices and
guardians, and is recovered while its old devices go on saving. Every recovery has two rivals, and
a third phone with only two yeses.

Any node may be killed, paused or cut off at any time. At most two guardians at once, and any
device or relay, are wiped, bit-flipped or put back from a backup of the data folder or the home.

The disaster comes mid-save and mid-rotation, with two other guardians cut off so that the newest
saves have as few holders as possible. It destroys every device and two guardians, and wipes both
relays. The owners then recover, and read back every value.

`odd_scripts.py` draws fleet scripts with every step, equal times, steps on the wrong phones, 3 of
5 up to 5 of 9, clocks 30 years out, and 0 to 3 relays. After `check_history.py` it asks what that
does not: has everything ended that can? There were also 70 scripts made by hand, half malformed.

## Can it fail?

- A run that passes then has eight lies told in its own record, and fails unless each is caught.
- A build that acknowledges at two guardians gave 85 violations of the first promise in 30 s. Its
  two final recoveries also never ended, which was not looked into.

## Runs

On one 32-core Linux VM, shared and often at a load of 100 to 700. Faults last 60 s, with three
identities, unless noted. Memory is the largest phone's and relay's peak.

| Build | Seed | Calls | Acknowledged | Commits | Recoveries | MiB | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a825a8e | 1, 40 s | 5,468 | 950 | 39 | 9 | 23, 82 | 7 (no violation) |
| a825a8e | 2, 40 s | 4,234 | 891 | 38 | 6 | 26, 90 | 1 |
| a825a8e | 3 | 5,608 | 1,257 | 66 | 5 | 24, 93 | 1 |
| a825a8e | 4 | 4,517 | 868 | 40 | 6 | 23, 72 | |
| a825a8e | 5 | 6,514 | 1,350 | 49 | 8 | 24, 89 | 7 (no violation) |
| 0301665 | 6, a 100 MiB value | stopped at the stall | | | | | 9 |
| 0301665 | 7, 150 s | stopped at the stall | | | | | 10 |
| 0301665 | 8, two identities | 4,681 | 745 | 40 | 7 | 26, 74 | |
| 4faf5ec | 2 | 10,649 | 2,506 | 76 | 12 | 26, 95 | |
| 4faf5ec | 3 | 23,735 | 5,343 | 215 | 21 | 26, 100 | 10, 12 |
| 4faf5ec | 6, a 100 MiB value | stopped at the stall | | | | | 10, 11 |
| 4faf5ec | 9 | 10,833 | 2,332 | 79 | 13 | 26, 100 | |
| cfbc93c | 10 | 9,565 | 2,299 | 76 | 10 | 25, 96 | |
| cfbc93c | 11 | stopped at the stall | | | | | 10, 13 |
| cfbc93c | 12, a 100 MiB value | 11,004 | 2,400 | 86 | 9 | 39, 94 | 10, 12 |
| cfbc93c | 13 | 11,739 | 2,676 | 102 | 12 | 25, 94 | 10 |
| 82b1850 | 1 | 9,643 | 2,236 | 70 | 13 | 26, 96 | 10 |
| 82b1850 | 14 | 8,455 | 1,996 | 71 | 8 | 26, 95 | |
| 82b1850 | 15 | 13,963 | 3,400 | 120 | 14 | 27, 96 | 10 |
| 82b1850 | 16 | 13,869 | 3,215 | 119 | 13 | 27, 100 | 10 |
| a58fc2f | 1 | 9,356 | 2,195 | 72 | 13 | 26, 94 | |
| a58fc2f | 2 | 10,421 | 2,451 | 67 | 12 | 26, 94 | |
| a58fc2f | 3 | 9,556 | 2,449 | 88 | 7 | 26, 95 | |
| a58fc2f | 4 | 9,837 | 2,243 | 71 | 9 | 26, 96 | |
| a58fc2f | 21 | 10,268 | 2,580 | 78 | 10 | 26, 97 | |
| a58fc2f | 22 | 10,604 | 2,733 | 77 | 8 | 28, 97 | |
| a58fc2f | 23 | 10,080 | 2,333 | 77 | 13 | 27, 94 | |
| a58fc2f | 24 | 9,526 | 2,132 | 73 | 11 | 26, 96 | |
| a58fc2f | 25 | 9,504 | 2,298 | 71 | 9 | 27, 98 | |
| a58fc2f | 26 | 9,806 | 1,962 | 62 | 13 | 27, 94 | 14 |
| a58fc2f | 27 | 12,282 | 3,059 | 109 | 9 | 26, 98 | 14 |
| a58fc2f | 28 | 9,426 | 2,071 | 78 | 12 | 26, 99 | |
| e5edf1b | 1 | 9,927 | 2,376 | 79 | 13 | 27, 95 | |
| e5edf1b | 2 | 12,029 | 2,877 | 78 | 14 | 27, 95 | |
| e5edf1b | 3 | 10,853 | 2,948 | 93 | 6 | 26, 97 | |
| e5edf1b | 4 | 10,893 | 2,378 | 84 | 9 | 26, 94 | The check was wrong (see below) |
| e5edf1b | 29 | 12,818 | 3,283 | 90 | 12 | 27, 98 | |
| e5edf1b | 30 | 12,876 | 2,867 | 95 | 8 | 26, 99 | 14, and one owner not restored |
| e5edf1b | 31 | 10,904 | 2,752 | 87 | 9 | 26, 95 | |
| e5edf1b | 32 | 11,867 | 2,986 | 83 | 8 | 27, 96 | |
| e5edf1b | 1, corrected check | 13,796 | 3,334 | 96 | 16 | 26, 96 | |
| e5edf1b | 2, corrected check | 12,302 | 3,117 | 76 | 13 | 27, 97 | |
| e5edf1b | 3, corrected check | 13,761 | 3,701 | 109 | 8 | 27, 97 | |
| e5edf1b | 4, corrected check | 11,826 | 3,113 | 87 | 9 | 26, 98 | |

After the fixes for findings 9 to 13, 10 of 12 runs passed on a58fc2f and 10 of 12 on e5edf1b, at a
load of 35 to 50. Three of the four failures are finding 14, and one was the check's own.

Fleet scripts: 2,100 random ones in `sim` and 12 in `run`. Five left the orphans of finding 8, and
the rest were clean. The well-formed hand-made ones ran in both, with 2 relays and with none, and got the same
answers in both. Seeds 1 to 200 were clean again in `sim` on a58fc2f, and 1 to 400 on e5edf1b.

## Findings

No acknowledged value was lost, no view went backward and no prior state had two commits. What
broke was what owners are told, and what they wait for. Once that cost an identity, whose owner had
three failed guardians and knew of two (finding 14).

| | Finding | State |
| --- | --- | --- |
| 1 | A removed device was told that its save would "never be acknowledged", and the recovered phone then showed it as acknowledged. | Fixed: it says that it cannot know. |
| 2 | A script that went from 5 guardians to 7 could never go back to 5. | Fixed. |
| 3 | A second `recover` on a phone, with enough approvers, waits behind a first with too few. | Left: it is the script's queue. In the program, a second `recover` gives the open request again, and more approvers finish it. |
| 4 | Steps on a lost phone get no event, not `refused`. | Left: no client is there to answer. |
| 5 | Scripts were refused for an empty window, an identity before its phones, `10.0` bytes or a repeated approver. | The first is fixed. The rest stay errors. |
| 6 | R14 let a wiped device save while catching up, but it answers `busy`. | The manual is fixed. |
| 7 | Two of 15 final recoveries stood still for about 20 s, with every needed phone online. | Cut to 10 s at most. |
| 8 | A device that is removed and added again while offline saves under its old seat, and those saves stay orphans. | Documented. |
| 9 | A guardian change waits for ever, without saying for whom, if a newcomer loses its vault after accepting. | Fixed if the phone wakes again: the change is refused, naming it. Otherwise the command names whom it waits for, and the manual says to cancel. |
| 10 | A guardian put back from a copy older than its present seat says `removed` or `seat lost`, while the owner's `status` shows a good seat. One that catches up for ever (R14) is not shown either. | Fixed, together with finding 14: the owner sees that each needs a new seat. |
| 11 | Once a guardian's new acceptance is admitted and its key is lost, every later change that keeps that guardian waits for ever. Cancelling does not clear it. | Fixed as finding 9 is. Cancelling also clears it now. |
| 12 | `serve` exits if its own first calls meet a damaged page, though the repair has begun. | Fixed, and confirmed by `tests/cli/damage.rs`, which flips a bit in each page in turn. It also found that `sync` and an online `Phone::open` failed in the same way. All three now carry on through the repair. |
| 13 | A guardian that was removed, lost its connection and then accepts a new invitation does not dial again. The change waits until that phone restarts. | Fixed: the steps that always stalled now finish. |
| 14 | A guardian put back from a copy made while it did not guard that owner, before its first seat or between two, never learns of its seat. The owner's `status` shows a good one. | Fixed: the phone asks its relays and peers, and disowns the seat. |

Finding 14 failed 3 of 24 runs. In seed 30 the disaster then took two more guardians, and the
recovery rightly stayed at 2 of 3 approvals. That is beyond the two failures that are promised, but
nothing had warned the owner. [failed-guardians.md](failed-guardians.md) has the fix.

## Where the checks were wrong

- Finding 12 was first tried with 226 starts on one damaged page, and none provoked it. Only one page
  of a small store does: one that a wake reads and opening does not. The test puts back the same
  inodes for each try, because a phone that notices a copy reads every journal while it opens.
- An operation behind a recovery that has too few approvers never ends. That is the queue of the
  script format, so `odd_scripts.py` allows it. It also allows the orphans of finding 8.
- `check_history.py` takes guardian changes to win in line order, but two devices' changes need
  not (once in 400 scripts). `odd_scripts.py` counts those holders again. It also takes any read on
  a phone whose recovery was refused for an early one, so such phones are not added later.
- At first a guardian that said `removed` counted as healed. That hid finding 10 and let three
  guardians fail at once, and the stall that followed is what showed it.
- It can still count a guardian as healed if it was seated a moment ago, since it goes by the roster
  that the owner last read. That is how seed 30 came to have three failed guardians.
- In the calm, an owner looked for lost seats only once. In seed 4 on e5edf1b a device was put back
  0.4 s before that look, and the check then waited for values from a phone that rightly asked for
  a new seat. Since 5b0ede3 the owner looks again, but only if a device's vault really was put back.
  With that fault made on purpose, the old check stalls and the new one ends in 0.8 s.

## Not covered

A power loss, since `kill -9` keeps what the kernel has. Lying peers, compaction, full disks and
waiting periods. Phones that dial each other, except in fleet scripts. Memory is checked against a
fixed bound for minutes, which shows no slow growth. A seed fixes the draws but not the timing, so
a failed run keeps its folder, and `--record FILE` checks it again.

## After the last fix

At `5c19c85`, seeds 1 to 4 ran once each for 60 s, and all passed: 36,805 calls, 8,497 acknowledged
saves, 286 commits and 37 recoveries. Finding 14 was still open; these four did not meet it.
