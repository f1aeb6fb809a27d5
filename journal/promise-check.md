# Checking the promises from outside

`tools/promise_check` has since been [folded into `tools/record_check`](changed-checks/one-checker.md). The commands below run at eadd0294.

The hostile simulator and `tools/check_history.py` were the only judges of the promises. The first
was written beside the code and never starts the program. The second sees only what the fleet's
actor reports. So this check was written from the manual, and sees only what a user sees.

```sh
cargo build --release -p kinfold-cli
python3 -m tools.promise_check --seed 1                       # 3 to 4 minutes, up to 4 GB in $TMPDIR
python3 -m tools.promise_check --seed 2 --narrow              # overload
python3 -m tools.promise_check --seed 3 --rot                 # some 270 damaged folders
python3 -m tools.promise_check --seed 4 --upgrade-from OLD    # OLD is the program of an earlier release
python3 -m tools.promise_check --seed 5 --relays 5            # relays also fall silent
python3 -m tools.promise_check --seed 6 --relays 5 --slow     # slow relays and a crowd: 5 to 15 minutes
python3 -m tools.promise_check.upgrade OLD NEW                # an update in place, with no faults
python3 tools/odd_scripts.py --seeds 1 200                    # add --real for `fleet run`
```

Keep the shell that starts it alive. When it exits, any node that is paused just then may get SIGHUP.

## What is promised, and what would refute it

| Promise | A violation in the record |
| --- | --- |
| Acknowledged means durable | A save begun and acknowledged while two guardians were in reach, or after its device's removal was done. An acknowledged value that cannot be read after the disaster. |
| One state, never backward | A settled list that lacks what that phone had shown or reported, unless a later write may have replaced it. A replaced value that returns. Bytes that nobody saved. On any phone in any phase: a falling epoch, a shorter chain or history, two rosters for one epoch, a draft again, or a removed phone that is active in no later epoch. Devices that still differ once it is calm. |
| One commit for each prior state | Two proposals on one prior state in any phones' chains. Two operations done on one. One both done and refused. A recovery that lost, and is not told the winner's code. |
| Recovery is whole or refused | A recovered phone's first or last list lacks an acknowledged save. A read before it is done. Two winners from one link. A phone with two yeses that holds one fact. |
| A yes fits one proposal | A request that counts more yeses than guardians typed its code. A deal done on two yeses from before a rival commit and one from after. |
| Many keys read back whole | In a list or export of imported keys: a wrong byte, size or order, fewer keys than before, or a gap in an acknowledged batch. |
| Bounded memory, and `busy` loses nothing | A peak of over 64 MiB in a served phone or in a wake of the crowd, or 256 MiB in a relay. Any other row, under `--narrow`. |
| `wait` means acknowledged | A settled list after `wait` that lacks an earlier save of that device. |
| Caught up means caught up | A `sync` that succeeds while its phone is cut off. Under `--slow`, a `sync` that says so, while every relay is in reach, and lacks a fact that was acknowledged before it began. |
| A move changes nothing but the phone | A journal that arrives in another phase, or not at all. An old phone that still has one, or takes a save. Any other row, since the new phone keeps the old one's name in the record. |
| A deletion takes its yeses and its 30 days | A phone that says `deleted` after a cancellation, on two yeses or on day 29. One that shows a value after it has said so, even from a copy that was put back. One that never drops the facts. |
| Faults cost only time | Anything not done in 120 s, a node that exits by itself, an exit code outside the manual, a save that one wake of each phone does not acknowledge, or a guardian that has been failed for 40 s with no `trouble` in its owner's `status`. |

## Method

Two relays, six guardians and three owners with two devices each run as `kinfold relay` and
`kinfold serve`. Each phone reaches each relay through a wire of its own, which can swallow bytes.
Twelve threads put, delete, list and get through the client, and one call in ten comes from a
removed device or an unfinished recovery. Values have up to 9 MiB, and gather round 32 and 64 KiB,
where their path changes. Each owner also imports 3,600 keys, races rotations, swaps devices and
guardians, deals, compacts, and is recovered while its old devices go on saving. Every recovery has
two rivals, and a third phone with only two yeses.

Any node may be killed, paused or cut off at any time. At most two guardians at once, and any
device or relay, are wiped or put back from a backup of the data folder or the home, or have any of
their files bit-flipped, cut short or deleted. One backup of each guardian is from before its first seat.
Two phones at a time sleep: nothing serves them, clients open the home themselves, and `sync` wakes them
for 50 ms to 5 s. Every few seconds a guardian or device moves to a new phone, whatever state it is in. Each of the two steps is first
killed up to three times.

Meanwhile a fourth owner, with guardians of its own, has its phones copied in every phase: draft, invited, recovering,
catching up, active, seat lost and removed. Each copy comes back twice, as a data folder and as a whole home, after its phone has shown a newer
epoch and value. The phone is then asked for its status, chain, values and history: offline, after a short wake, and while it is served.

A fifth owner deletes their identity and cancels that, asks again and gets two yeses, and then gets the third. A month passes after each step.
A device and a guardian miss the end, and are later put back from copies made before it. Those phones run in time namespaces, where the machine
has been up for longer, so the program needs no switch for tests. Where `unshare --time` does not work, the check says so and leaves this part out.

Once it is calm, every device reads every value. All phones then sleep and wake one at a time, and one
round must acknowledge a note and a photo. Then each guardian in turn is left alone with its
friends' wiped devices and wiped relays, and the devices must read everything again. Without that,
four good replicas hide whatever the fifth has lost.

The disaster comes mid-save and mid-rotation, with two other guardians cut off so that the newest
saves have as few holders as possible. It destroys every device and two guardians, and wipes both
relays. The owners then recover, and read back every value.

| Option | Changes |
| --- | --- |
| `--narrow` | Twice the clients, and on every node 2 transfers each way, a window of 128 KiB and 2 cached journals. It fails unless a relay answered `busy`. |
| `--relays N` | With three or more, some or all relays fall silent for up to 21 s every few seconds, while the guardians restart together. |
| `--rot` | Every harm to a disk is a damaged file, and they come about ten times as often. |
| `--upgrade-from` | The first 20 s run on the old program. Every node is then killed amid saves and changes, and started on the new one. The old backups stay in use. |
| `--slow` | [Slow relays, and a crowd](#with-slow-relays). It needs four relays or more, which get two places at the gate. It fails unless they answer `busy` in a rush. After the storm each relay must itself store new facts of the crowd, and have no backlog. |

`odd_scripts.py` draws fleet scripts with every step, equal times, steps on the wrong phones, 3 of
5 up to 5 of 9, clocks 30 years out, and 0 to 3 relays. After `check_history.py` it asks what that
does not: has everything ended that can, and are a returned phone's orphans saved again? Only `--returning` tests the
second reliably, since ordinary scripts seldom make such orphans. There were also 70 scripts made by hand, half malformed.

## Can it fail?

- A run that passes then has 13 lies told in its own record (16 with `--slow`), and fails unless each is caught.
- A build that acknowledges at two guardians gave 85 violations of the first promise in 30 s. Its
  two final recoveries also never ended, which was not looked into.
- A build whose wake ends once one mailbox has sent all that it has was caught in six claims (seed 409).
- With one relay of five cut off from everyone, the crowd's saves are still acknowledged, and the wait of `--calm-first` for that relay fails.
- With only two guardians in the round of wakes, all six of its saves are reported.
- Version 0.1.0 fails it on both of the faults that it is known to have: three owners counted on a
  guardian that had been put back, and no deal was asked for again after a rival commit (seed 108).

## Runs

Up to 0.5.0 relays had gateways and trunks, and the check had the options `--calm-first`, `--old-phones` and `--old-relays`. The older runs below used them.

On one 32-core Linux VM, shared and at a load of 20 to 60. Faults last 60 s, with three
identities. Memory is the largest phone's and relay's peak.

| Build | Seed | Calls | Acknowledged | Commits | Recoveries | Harmed disks | MiB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c27d009 | 101 | 18,129 | 3,634 | 92 | 9 | 34 | 32, 101 | Passed |
| c27d009 | 102, `--upgrade-from` | 25,299 | 4,497 | 120 | 15 | 32 | 35, 101 | Failed: the check was wrong |
| c27d009 | 103, `--narrow` | 22,489 | 4,136 | 69 | 12 | 31 | 40, 95 | Passed |
| 9cf248e | 104 | 25,287 | 3,581 | 89 | 10 | 33 | 35, 32 | Passed |
| 9cf248e | 105, `--upgrade-from` | 36,801 | 4,839 | 133 | 14 | 31 | 36, 94 | Passed |
| 9cf248e | 106, `--rot` | 18,755 | 2,347 | 65 | 9 | 270 | 30, 33 | Passed |
| 9cf248e | 107, `--narrow` | 30,570 | 4,430 | 78 | 7 | 31 | 37, 33 | Passed |
| 922e4c8 | 109, `--upgrade-from` | 30,184 | 4,122 | 99 | 14 | 30 | 39, 90 | Passed |
| 922e4c8 | 110, `--rot` | 25,862 | 3,516 | 82 | 11 | 271 | 30, 36 | Passed |
| 922e4c8 | 111, `--narrow` | 38,326 | 5,424 | 75 | 9 | 33 | 33, 35 | Passed |
| 922e4c8 | 112 | 25,365 | 3,826 | 79 | 14 | 33 | 35, 35 | Passed |
| 922e4c8 | 113 | 29,573 | 4,364 | 95 | 9 | 32 | 32, 35 | Passed |
| 922e4c8 | 114 | 21,352 | 3,144 | 72 | 6 | 32 | 31, 31 | Passed |
| 91ff538 | 115, `--narrow` | 33,391 | 4,561 | 83 | 14 | 29 | 37, 32 | Failed: finding 15, and the check was wrong |
| 91ff538 | 116, `--upgrade-from` | 33,830 | 4,453 | 124 | 15 | 28 | 39, 94 | Passed |
| 91ff538 | 117, `--rot` | 22,945 | 3,232 | 78 | 8 | 262 | 30, 37 | Passed |
| b4172a5 | 115, `--narrow` | 37,047 | 5,414 | 73 | 12 | 32 | 47, 32 | Passed |
| b4172a5 | 119 | 26,536 | 3,950 | 78 | 12 | 40 | 41, 28 | Passed |
| b4172a5 | 120, `--narrow` | 25,443 | 3,449 | 73 | 8 | 31 | 38, 26 | Passed |
| b4172a5 | 121, `--narrow`, 45 s | 21,657 | 2,996 | 77 | 5 | 27 | 43, 26 | Passed |

Guardians were not yet left alone in seeds 101 to 103. A relay's peak under `--upgrade-from` includes
the old program's.

Before 0.1.0, a smaller check made 48 runs on eight builds, and found the faults below. After the fixes
for findings 9 to 13, 24 of 28 passed. Three of the failures were finding 14, and one the check's own.

Fleet scripts: 2,100 random ones in `sim` and 12 in `run`. Five left the orphans of finding 8, and
the rest were clean. The well-formed hand-made ones ran in both, with 2 relays and with none, and got the same
answers in both. Seeds 1 to 200 were clean again in `sim` on a58fc2f, 1 to 400 on e5edf1b, and
401 to 700 on 922e4c8.

## After the last fix

Someone who had written neither the code nor the check repeated it on `1a6c0ad`, a release build without
link-time optimisation. The four runs went at once, and each was made once.

| Seed | Calls | Acknowledged | Commits | Recoveries | Harmed disks | MiB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 22,098 | 3,214 | 74 | 7 | 28 | 33, 31 | Passed |
| 202, `--narrow` | 26,322 | 3,774 | 70 | 8 | 28 | 33, 31 | Passed |
| 203, `--rot` | 19,113 | 2,564 | 63 | 10 | 253 | 30, 33 | Passed |
| 204, `--upgrade-from` | 30,734 | 4,271 | 97 | 15 | 32 | 29, 94 | Passed |

`odd_scripts.py --seeds 701 900` was clean, and so were seeds 0 to 1,499 of each of the hostile
simulator's four kinds. With two relays no phone needs a trunk, so these runs say nothing of the
gateways' [gate](../docs/limits.md#overload).

## With trunks and sleeping phones

Release builds without link-time optimisation, on the same VM at a load of 40 to 2,300. Each run was
made once. "Kept waiting" counts the phones that a gateway told to wait, by a log line that only these
builds had.

| Build | Seed | Relays | Calls | Acknowledged | Commits | Recoveries | Sleeps | Kept waiting | MiB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 76db0ec | 301 | 5 | 15,965 | 2,192 | 69 | 6 | 28 | not counted | 34, 27 | Passed |
| 6b91df4 | 302, `--narrow` | 5 | 18,565 | 2,665 | 50 | 5 | 18 | 2 | 30, 26 | Passed |
| 6b91df4 | 303 | 5 | 12,957 | 1,747 | 46 | 6 | 26 | 6 | 27, 27 | Passed |
| 6b91df4 | 304, `--rot` | 6 | 10,550 | 1,350 | 48 | 6 | 26 | 0 | 28, 25 | Passed |
| 6b91df4 | 305, from 0.2.0 | 5 | 23,631 | 2,971 | 95 | 11 | 31 | 0 | 30, 31 | Passed |
| 6b91df4 | 306, `--narrow` | 2 | 19,037 | 2,748 | 55 | 9 | 23 | 0 | 35, 28 | Passed |
| 6cd1be5 | 307 | 5 | 13,502 | 1,569 | 58 | 5 | 27 | 57 | 30, 24 | Passed |
| 6cd1be5 | 308, `--narrow` | 7 | 20,545 | 2,861 | 47 | 8 | 25 | 43 | 42, 25 | Passed |
| 541fc45 | 309, `--narrow` | 5 | 19,454 | 2,500 | 47 | 6 | 21 | 21 | 35, 23 | Passed |
| 1eea7b5 | 310 | 5 | 15,203 | 1,807 | 56 | 5 | 24 | 27 | 30, 23 | Passed |
| 1eea7b5 | 311, from 0.2.0 | 5 | 22,551 | 2,899 | 75 | 10 | 22 | 11 | 32, 25 | Passed |

Cutting a random part of the trunks hardly reached the gate, which goes by most of its echoes. From
seed 303 on, guardians return together during a cut, and from 307 on half of the cuts take every trunk.
Nine busy phones are no storm, so this checks that the gate breaks no promise, and not its throughput.

## With slow relays

Under `--slow`, trunks delay bytes by 0.25 to 1 s each way, or each relay is stopped about 85% of the
time, or both. That goes on for most of the storm, and until the owners' open changes have ended. Meanwhile
24 more phones, each with an identity and guarding five others, save and `sync` together. What they
report as acknowledged must be on three guardians.

Three rushes follow, in which phones are killed and changes and recoveries go on, but no relay in use
fails. One relay and a third of the crowd miss some saves. The relays then turn slow, and that third returns first,
to one mailbox that is stale and one that is not. Each claim to have caught up is compared with what the phone then holds.

The storm and the rushes must each show a phone told to wait, `waiting_phones` above 0, an echo of over 500 ms
and gathering of 100 ms or more. With `--old-relays`, only the first is required. It is counted from the relays' logs.
Those up to 0.3.0 do not log it, so the proxy infers it from the size and time of a gateway's first record. In seed 406
the build also logged each one: all 117 inferred were among its 183. Runs before 413 had no such metric.

Release builds without link-time optimisation, up to three runs at once on 8 cores, on a VM at a load of 15 to over 700.
Each run was made once, and those with `--slow` had five relays.

| Build | Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d401de1 | 401 | 60,139 | 9,458 | 65 | 3 | | | Failed: finding 16 |
| d401de1 | 402, `--narrow` | 16,778 | 2,308 | 39 | 5 | | | Passed |
| d401de1 | 403, `--rot` | 23,225 | 3,067 | 79 | 8 | | | Failed: the check was wrong |
| d401de1 | 404, `--relays 5` | 15,673 | 2,104 | 61 | 6 | | | Passed |
| d401de1 | 405, from 0.2.0 | 19,104 | 2,684 | 82 | 7 | | | Passed |
| d401de1 | 406, `--slow` | 40,957 | 2,724 | 94 | 9 | 117 | 291 | Passed |
| d401de1 | 407, `--slow` | 72,006 | 1,950 | 54 | 10 | | 301 | Failed: SIGHUP, and then stopped |
| d401de1 | 408, `--slow --old-phones` | 30,594 | 2,625 | 103 | 9 | 60 | 288 | Failed: SIGHUP |
| d401de1 | 410, `--slow` | 28,959 | 1,965 | 62 | 6 | 41 | 221 | Passed |
| d401de1 | 411, `--slow --old-phones` | 39,874 | 3,028 | 95 | 10 | 167 | 289 | Failed: finding 17 |
| d401de1 | 412, `--slow --old-relays` | 29,795 | 3,157 | 65 | 9 | 44 | 276 | Passed |
| a7e74ef | 413, `--slow` | 30,145 | 1,819 | 76 | 10 | 44 | 265 | Passed |
| a7e74ef | 414, `--slow --narrow` | 51,894 | 3,481 | 56 | 4 | 111 | 248 | Failed: findings 17 and 18 |
| a7e74ef | 415, `--rot` | 12,124 | 1,623 | 61 | 5 | | | Passed |
| a7e74ef | 416 | 18,465 | 2,568 | 65 | 9 | | | Passed |
| a7e74ef | 417, `--slow --old-phones` | 26,595 | 2,096 | 72 | 9 | 173 | 274 | Passed |
| a7e74ef | 418, `--relays 5`, from 0.2.0 | 10,225 | 1,210 | 48 | 6 | | | Passed |
| a7e74ef | 419, `--narrow` | 25,489 | 3,851 | 68 | 6 | | | Passed |
| a7e74ef | 420, `--rot --identities 1` | 6,838 | 840 | 25 | 5 | | | Passed |
| 6293592 | 422, `--slow` | 29,758 | 2,779 | 105 | 15 | 85 | 269 | Passed |
| 6293592 | 423 | 24,470 | 3,520 | 86 | 11 | | | Passed |

Every violation was of the last promise, about time. No claim to have caught up was wrong.

## Findings

Findings 1 to 14 are from before 0.2.0. No acknowledged value was lost, no view went backward and no prior state had two commits. What
broke was what owners are told, and what they wait for. Once that cost an identity, whose owner had
three failed guardians and knew of two (finding 14).

| | Finding | State |
| --- | --- | --- |
| 1 | A removed device was told that its save would "never be acknowledged", and the recovered phone then showed it as acknowledged. | Fixed: it says that it cannot know. |
| 2 | A script that went from 5 guardians to 7 could never go back to 5. | Fixed. |
| 3 | A second `recover` on a phone, with enough approvers, waits behind a first with too few. | No fault. The format says: "Operations from one phone queue behind each other", and of `recover`, "With too few it may wait for ever". In the program, a second `recover` gives the open request again, and more approvers finish it. |
| 4 | Steps on a lost phone get no event, not `refused`. | Fixed: its later steps and the operations in its queue are refused. The one under way and its pending saves are not, because `refused` means "the line will never take effect", and they may. |
| 5 | Scripts were refused for an empty window, an identity before its phones, `10.0` bytes or a repeated approver. | Fixed: all four are taken. |
| 6 | R14 let a wiped device save while catching up, but it answers `busy`. | The manual is fixed. |
| 7 | Two of 15 final recoveries stood still for about 20 s, with every needed phone online. | Cut to 10 s at most. |
| 8 | A device that is removed and added again while offline saves under its old seat, and those saves stay orphans. | Fixed: it [saves them again](orphans.md). |
| 9 | A guardian change waits for ever, without saying for whom, if a newcomer loses its vault after accepting. | Fixed if the phone wakes again: the change is refused, naming it. Otherwise the command names whom it waits for, and the manual says to cancel. |
| 10 | A guardian put back from a copy older than its present seat says `removed` or `seat lost`, while the owner's `status` shows a good seat. One that catches up for ever (R14) is not shown either. | Fixed, together with finding 14: the owner sees that each needs a new seat. |
| 11 | Once a guardian's new acceptance is admitted and its key is lost, every later change that keeps that guardian waits for ever. Cancelling does not clear it. | Fixed as finding 9 is. Cancelling also clears it now. |
| 12 | `serve` exits if its own first calls meet a damaged page, though the repair has begun. | Fixed, and confirmed by `tests/cli/damage.rs`, which flips a bit in each page in turn. It also found that `sync` and an online `Phone::open` failed in the same way. All three now carry on through the repair. |
| 13 | A guardian that was removed, lost its connection and then accepts a new invitation does not dial again. The change waits until that phone restarts. | Fixed: the steps that always stalled now finish. |
| 14 | A guardian put back from a copy made while it did not guard that owner, before its first seat or between two, never learns of its seat. The owner's `status` shows a good one. | Fixed: the phone asks its relays and peers, and disowns the seat. |
| 15 | Under `--narrow`, a guardian with every fact went at least 8 s without three receipts that its peers had, though all were online. | Fixed, with three more faults of its kind: see [below](#finding-15-statements-that-nobody-sent-again). Nothing was lost. The calm fails if replicas still differ after 120 s. |
| 16 | A rival commit took a newcomer's access while it copied the journal, and the relay dropped its pull in silence. Facts of its other journals kept putting off the pull's 10 s timeout, so the change stood still for 125 s, until those fell quiet. 0.2.0 has it too. | Fixed: the relay says `Denied`. With one relay and a friend who saves for 45 s, the change took 64 s and now takes 2 s. |
| 17 | On slow relays a guardian change can pass the check's 120 s. Under `--narrow`, a newcomer got nothing of one journal for 92 s, and a lost seat took 53 s to show. | Closed as a fault by [three fixes for starvation](#finding-17-waits-on-slow-relays), [urgent frames](urgent-frames.md) and [three more in 0.5.0](link-window.md). [A limit remains](#before-050): a change waits for its copy and for the changes before it. The longest wait was 90 s, and 120 s can still be passed. |
| 18 | A restarted `serve` has no priority for the home's lock. Clients that each waited 8 s kept it out for 30 s, and it exited with 5, advising the user to run `kinfold serve`. | Fixed: `serve` outwaits other commands, and since 0.5.0 goes before those that wait. [Confirmed](#before-050). |
| 19 | A served phone took about 9 MiB for each large `put` that was under way, and nothing bounded their number. 16 at once took it to 160 MiB. | Fixed in 0.4.0: 32 at once take 52 MiB. See [below](#finding-19-memory-for-each-open-put). |
| 20 | Each command that is suspended amid a large message keeps about 1 MiB in `serve`, and nothing bounds their number. 32 took it to 52 MiB, and held up a `list` for 8 s. | Fixed in 0.5.0: [no command holds up another](overload.md#suspended-commands), and all go on when resumed. Each keeps 1 MiB of shared memory until it ends, which no resident size shows. [Confirmed](#before-050). |
| 21 | Since 4c54a1c, a phone that is seated while its request to recover is open, then stolen, removed, found and recovered, applies the thief's puts and deletes. | Fixed by dbc0f40 if the removal was committed, and by 35c2a2b if it was [only queued](#after-the-fix-for-finding-21). [Confirmed](#before-050). With no committed removal, a stolen phone is still believed if it connects, or if guardians approve its old request and `recover` is given no new link. |
| 22 | A thief's queued operations, admitted acceptances and objections [outlived the phone's removal](orphans.md#operations) if it was seated again. In 0.4.0 a queued `devices add` thus made the thief's own phone a device. | Fixed in 0.5.0 by e725807 and c5ce7ba, and [confirmed](#before-050). An old copy of the data folder still brought the acceptances back. 205a098 fixed that, also [confirmed](#after-the-last-fix-for-050). |

Finding 14 failed 3 of 24 runs. In seed 30 the disaster then took two more guardians, and the
recovery rightly stayed at 2 of 3 approvals. That is beyond the two failures that are promised, but
nothing had warned the owner. [failed-guardians.md](failed-guardians.md) has the fix.

## Finding 15: statements that nobody sent again

It was seen once, and every new wake heals it, which is why the simulators had not shown it. So the
sync code was read for each way in which something is dropped with no later comparison armed. That
found three, and a seeded search the fourth. Each has a test in `tests/node/convergence.rs` that failed before its fix.

| Fault | Fix |
| --- | --- |
| A receipt from A waits for its facts, and B brings them. All that is stored then counts as news from B, so B is not told. **B has every fact and lacks the receipts.** A wiped relay that several guardians refill does this, more so when it says `busy` to the first. | A waiting receipt remembers its link, and the node compares with B if that was another. |
| Two peers each say `busy` to the other's pull, and one yields. A third makes them equal, which cancels the comparison that would have ended the pause. The one that yielded pulls nothing more on that link. | Nobody yields to an equal peer. |
| A phone puts off comparing old epochs until its pull ends, and gives the pull up because the relay has pruned the bodies. After the refill it is told only of tips. A wiped device then has every fact and no keys. | The relay sends its summary after a refill. |
| A wiped device proposes again, and its mailbox has the closings but not the proposal. The commit counts as news from the device, which never tries to make it itself. | A device tries to commit after it proposes. |

The first has exactly the symptom of finding 15. That run's frames were not recorded, so this is the
likely cause and not a proven one.

The search is in the same file: storms on links that pass each other, each followed by a calm in
which nobody wakes twice. `cargo test -p kinfold-core --test node -- --ignored quiet` runs 3,000 seeds.

| Search | Code | Seeds | Ended apart |
| --- | --- | --- | --- |
| One long storm for each seed | 0.2.0 | 3,000 | None: later comparisons hide what earlier ones missed. |
| Eight short storms | 0.2.0 | 720 | One, by the first fault. |
| | First fix | 5,400 | None. |
| Also pruning relays, wiped devices, vanishing phones and metered links | Three fixes | 4,800 | One by the fourth fault. One with a guardian that was rightly behind, because every copy of a fact that it had receipted was wiped (R14). |
| | Four fixes | 1,600 | None. |
| As in the file, which never wipes both a device and a guardian | 1eea7b5 | 1,600 | None. |

In 4 of 400 seeds with vanishing phones, replicas were equal but one never said that it had caught up.
That was cured by keeping the heads that a lost peer had offered, and the search in the file checks it.

## Finding 17: waits on slow relays

| Seed | Wait | What the record shows |
| --- | --- | --- |
| 411 | A guardian heals, 70 to 190 s | It had its three seats by 182 s. The wait covers half of the pool, and at 140 s another of that half began to copy 48 MiB. That never stalled: 10 MiB took 34 s at its slowest. |
| 414 | A lost seat shows, 18 to 70 s | Neither of the guardian's gateways was a mailbox of that owner. A trunk to one was up, and the guardian not cut off, for about 11 s in three pieces, and it was killed 16 times. The other two owners' journals had the news within 16 s. A phone did not yet dial a relay itself when trunks failed. |
| 414 | A guardian heals, 18 to 138 s | One owner's device was wiped, damaged three times and amid a deal, and invited it only at 121 s. That copy then also stood still for over 30 s. |
| 414 | Two changes, from 485 s | Copies of 51 and 65 MiB stood still for 40 s and for over 90 s. One mailbox sent 29 KiB/s meanwhile, and said `busy` twice a second. |

The frames were not recorded. So the same limits and load were put on nodes in memory, with round trips of 2 to 3.4 s.
The standstills came back, from three causes. Each has a test in `tests/node/overload.rs` that failed before its fix.
None acts below a node's `transfers_max` and half of its `window_bytes`.

| Fault | Fix |
| --- | --- |
| Pushes never wait for the window, but counted against it. Steady small saves kept it full, and half of the newcomers got at most 2 MiB of 20 in 300 s. | They count for half of it at most. |
| A relay's waiting offers took each transfer as it came free, so it served nobody while it had more to pull. | If all its transfers were pulls, it served one more. It now [counts the two apart](urgent-frames.md#one-count-for-two-directions). |
| A journal that one mailbox refused tried the other at once, and so kept its place. A phone's other journals never got one. | The last free place goes to the offers that wait. |

A relay still keeps no line of the pulls that it refused, so the next turn goes by luck. With large saves and
kills as well, those nodes still showed gaps of over a minute.

The rest is arithmetic. A journal comes from one peer at a time, at 1 MiB for each round trip. With slow trunks
and stopped relays together, that took 3 to 4 s in both records. Then 65 MiB need 195 s or more, with no rival and
no kill, and fit in 120 s only at 1.8 s. Seed 411 had 50 s left for 48 MiB, which needs 1 s. So that
design could not meet the bound once the journals had grown that far. Bypasses now use a phone's own wires, which the
check does not delay.

Both seeds were run again with their options, once before these fixes and once after, two at a time.

| Build | Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| After 85cf137 | 411 | 33,127 | 2,452 | 92 | 11 | 143 | 300 | Passed |
| After 85cf137 | 414 | 55,252 | 3,096 | 77 | 8 | 35 | 293 | Failed: no phone was seen told to wait in the storm. No bound was passed. |
| 825a4ab | 411 | 34,775 | 2,840 | 89 | 10 | 162 | 257 | Passed |
| 825a4ab | 414 | 52,919 | 3,482 | 79 | 8 | 53 | 298 | Failed: a guardian did not heal in 120 s |

In the last, the owner knew of the lost seat after 2 s, but the check makes one change at a time. Two rotations
took 78 s, amid cut trunks and with a second seat lost, and seating that other guardian took 41 s. The first was
invited after 122 s. So these runs do not show that the fixes help: only the tests do.

## Before 0.3.0

Someone who had written neither the code nor the check repeated it on `d69863d`, a release build without
link-time optimisation. Each run was made once, four at a time, on a VM at a load of 8 to 1,400. The old
program is 0.2.0, and runs with `--slow` had five relays.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 424 | 5,415 | 662 | 34 | 4 | | | 28, 22 | Passed |
| 425, `--narrow` | 17,434 | 2,534 | 55 | 4 | | | 30, 27 | Passed |
| 426, `--rot` | 12,244 | 1,550 | 55 | 9 | | | 29, 26 | Passed |
| 427, `--relays 5` | 7,725 | 881 | 40 | 6 | | | 25, 22 | Passed |
| 428, `--upgrade-from` | 16,096 | 2,059 | 90 | 8 | | | 29, 31 | Passed |
| 429, `--slow` | 32,181 | 2,100 | 89 | 9 | 166 | 269 | 35, 29 | Failed: a guardian did not heal in 120 s |
| 430, `--slow --old-phones` | 29,613 | 2,310 | 93 | 11 | 79 | 287 | 39, 31 | Passed |
| 431, `--slow --old-relays` | 29,114 | 3,244 | 127 | 11 | 111 | 273 | 31, 36 | Passed |
| 432, `--slow --narrow` | 43,538 | 3,378 | 80 | 8 | 73 | 273 | 38, 29 | Passed |

Seeds 424 and 427 met the highest load, and did a third to a half of the usual work. The hostile simulator was
clean on seeds 51,000 to 52,999 of `honest` and `narrow`, and 50,000 to 50,599 of `narrow`.

**Seed 429 overran a bound of the check's own, and broke no promise.** A guardian lost its seats at 18 s, and
the owner's `status` showed it at 23 s. That owner's open guardian change lost to two rotations, so it needed
three rounds of yeses over cut and slow trunks, and ended at 112 s. Another lost guardian was seated first, by 145 s.
The first was then invited, and active at 160 s. It is finding 17 with default limits and a journal of 3 to 7 MiB, so
changes that wait for each other are enough, without a large copy.

**The check does test the five promises against the record,** within [what is not covered](#not-covered). Since d401de1:

- One check is less strict. A save that is refused for lack of logs at the turns used to fail the run. Since 36ad5a2 it
  passes after 16 harms to that one device's disk. A second reader found that stricter than the first excuse, which counted all of the
  owner's phones and so covered 16 of these 27 owners. It can raise a false alarm when several harmed devices use up a
  generation's 48 logs. None of the nine records has such a refusal, so no result rests on it.
- `--slow` restarts every relay between the storm and the calm, which would hide a relay that the storm had left stuck.
  The crowd's memory was not measured. The other modes were as strict as before. Both gaps have since been narrowed, the first by `--calm-first`.

**Nine commits had a second reading:** 47d4c27, 54321c4, b036db1, 075d8c6, 85cf137, c3ac6d2, c7d8858, 7241c29 and 825a4ab.
It found nothing that loses acknowledged data, answers wrongly, stalls for good or is unbounded.

## After the last fixes for 0.3.0

Someone who had written neither the code nor the check repeated it on the code of `f2de0d4`. Each run was made once,
up to four at a time on 12 cores, on a VM at a load of about 40 to 60. The old program is 0.2.0.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 429, `--relays 5 --slow` | 25,225 | 1,875 | 85 | 8 | 113 | 281 | 34, 29 | Passed |
| 440 | 11,559 | 1,578 | 66 | 6 | | | 30, 27 | Passed |
| 441, `--narrow` | 16,409 | 2,260 | 45 | 7 | | | 31, 26 | Passed |
| 442, `--rot` | 10,168 | 1,364 | 45 | 5 | | | 31, 27 | Passed |
| 443, `--relays 5` | 10,424 | 1,247 | 45 | 4 | | | 29, 23 | Passed |
| 444, `--upgrade-from` | 17,325 | 2,288 | 78 | 12 | | | 28, 29 | Passed |

No fix was aimed at seed 429's overrun, and a seed does not fix the timing. So this pass did not close finding 17.

Two more commits had a second reading, which found nothing that loses data or is unbounded. These gaps were read, not reproduced:

- 4272362 keeps a pull from crowding out the summary only up to 8 KiB, or about 215 logs. Beyond that, a full relay whose
  window is smaller than the pull could still answer `busy` at every try.
- Its room for each recovery is only on phones. Once a relay's chain is full, they must be able to dial each other.
- 395186a excuses a change that waits for a lost guardian if the device holds any unused acceptance of that guardian, even
  one that an earlier change left. Its count of `busy` excuses nothing more than was meant.

## With urgent frames and bypasses

A model that had not written the code repeated the check on `f47e440`, a release build without link-time optimisation.
Each run had `--relays 5 --slow` and was made once, four at a time on 16 cores, on a VM at a load of about 35 to 55.
The old program is 0.3.0. Memory is the peak of a served phone, a relay and a wake of the crowd. A wait may take 120 s.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Longest waits, s | The longest was for | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 411 | 34,679 | 3,881 | 153 | 13 | 195 | 270 | 38, 36, 16 | 38, 35, 33 | A guardian to heal | Passed |
| 429 | 36,154 | 4,375 | 144 | 12 | 284 | 274 | 34, 34, 16 | 29, 27, 19 | A guardian change | Passed |
| 414, `--narrow` | 47,843 | 5,160 | 125 | 16 | 332 | 280 | 35, 31, 16 | 44, 42, 33 | A guardian to heal | Passed |
| 451, `--narrow` | 53,191 | 5,956 | 120 | 12 | 295 | 269 | 42, 33, 16 | 56, 52, 48 | A recovery | Passed |
| 460 | 38,849 | 4,457 | 157 | 21 | 203 | 265 | 42, 40, 16 | 20, 19, 19 | A guardian to heal | Passed |
| 461 | 39,757 | 4,696 | 160 | 15 | 266 | 250 | 37, 37, 16 | 26, 26, 16 | A guardian to heal | Passed |
| 462, `--narrow` | 50,263 | 5,078 | 103 | 13 | 264 | 260 | 60, 32, 16 | 36, 34, 30 | A recovery | Passed, but see finding 19 |
| 463, `--old-phones` | 28,599 | 2,677 | 112 | 10 | 212 | 300 | 28, 33, 16 | 75, 35, 31 | A guardian to heal | Passed |
| 464, `--old-relays` | 29,335 | 3,020 | 118 | 12 | 68 | 271 | 38, 37, 16 | 45, 30, 20 | A guardian to heal | Passed |
| 465, `--calm-first` | 41,097 | 4,150 | 155 | 16 | 269 | 250 | 35, 34, 16 | 28, 24, 19 | A guardian to heal | Passed |
| 466, `--calm-first --narrow` | 53,420 | 5,842 | 134 | 11 | 166 | 266 | 36, 34, 16 | 41, 40, 29 | A guardian to heal | Passed |

With new phones no wait took half of its bound. A seed does not fix the timing, and seeds 411 and 429 had passed
before, so that margin says more than the passes do. The runs do not cover 1c94113, which changed what is urgent.

- "Kept waiting" now comes from the relays' logs, except in seed 464, and is not comparable with the tables above.
- The first calm took 22 and 28 s, on relays that had been up for 22 to 64 s. The storm itself kills relays, so
  only what stuck since the last kill can show.
- The crowd's peak is read every 100 ms, so a wake's last moments are missed, and so were 5 to 14% of the wakes.

### Finding 19: memory for each open put

In seed 462 one phone reached 60 MiB, of the 64 allowed. It had lost its seat, and was refusing three puts of 8 MiB
at once. An open put kept a block of up to 8 MiB before it asked the node for a place, and `serve` read from any
number of clients. Parallel `kinfold put` commands on a freshly started `serve` of f47e440 showed it:

| Phone | Puts at once | Peak, MiB | In 0.3.0 | Answers |
| --- | --- | --- | --- | --- |
| Active | 1 of 8 MiB | 26 | | Saved |
| Active | 1 of 64 MiB | 43 | 41 | Saved |
| Active | 4 of 8 MiB | 56 | | Saved |
| Active | 16 of 8 MiB | 163 | 160 | 13 saved, 3 `busy` |
| Removed | 16 of 8 MiB | 158 | 159 | Refused |
| Removed | 32 of 8 MiB | 301 | 305 | Refused |

Nothing was lost, and only the phone's own user could cause it. But the fifth promise says that memory does not grow with
load. [overload.md](overload.md#overload-from-the-app) has the fix.

On 87b92ae, 32 puts of 8 MiB at once took an active phone from 13 to 52 MiB, in one try with its peers offline. 29 were saved,
and read back whole after a kill. The other three got `full`, rightly, at the journal's 256 MiB. No `status` meanwhile got `busy`.

## Before 0.4.0

A model that had written neither the code nor the check repeated it on a release build of `87b92ae`. Each run was made once,
four at a time on 16 cores, on a VM at a load of about 12 to 45. The old program is 0.3.0, and runs with `--slow` had five relays.
Memory is the peak of a served phone, a relay and a wake of the crowd. A wait may take 120 s.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Longest waits, s | The longest was for | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 414, `--slow --narrow` | 47,589 | 4,728 | 108 | 13 | 344 | 256 | 34, 28, 14 | 61, 49, 45 | A guardian to heal | Passed |
| 429, `--slow` | 37,963 | 4,341 | 136 | 11 | 222 | 305 | 44, 32, 14 | 38, 27, 27 | A guardian to heal | Passed |
| 462, `--slow --narrow` | 56,912 | 5,281 | 122 | 14 | 267 | 287 | 51, 35, 14 | 83, 75, 73 | A recovery | Passed |
| 470, `--slow --calm-first` | 34,136 | 3,608 | 127 | 13 | 245 | 279 | 42, 30, 14 | 38, 31, 30 | A guardian change | Passed |
| 471, `--slow --old-relays` | 43,537 | 4,794 | 146 | 12 | 111 | 278 | 37, 36, 14 | 72, 45, 34 | A guardian to heal | Passed |
| 472, `--slow --old-phones` | 28,308 | 2,670 | 103 | 13 | 292 | 252 | 36, 30, 16 | 45, 27, 22 | A guardian to heal | Passed |
| 473 | 20,274 | 2,822 | 72 | 8 | | | 37, 27 | 20, 17, 12 | A guardian to heal | Passed |
| 474, `--narrow` | 21,308 | 2,986 | 59 | 10 | | | 34, 24 | 35, 17, 11 | A guardian to heal | Passed |
| 475, `--rot` | 17,236 | 2,359 | 71 | 11 | | | 26, 28 | 11, 11, 7 | A guardian to heal | Passed |
| 476, `--relays 5` | 20,179 | 2,975 | 61 | 6 | | | 39, 24 | 20, 15, 13 | A guardian to heal | Passed |
| 477, `--upgrade-from` | 29,419 | 3,824 | 118 | 10 | | | 30, 31 | 22, 15, 14 | A guardian to heal | Passed |

The margin under `--slow --narrow` was smaller than on f47e440: 61 and 83 s, where the same seeds had 44 and 36. A seed does not fix
the timing and a run that passes keeps no record, so it is not known whether that is chance or a later change.

The check still tests each of the five promises against the record, within [what is not covered](#not-covered).

**Four commits had a second reading:** d329eae, 99c68d2, d7414b4 and 87b92ae. It found nothing that loses acknowledged data,
answers wrongly about data or stalls for good. Only the first of these gaps was reproduced:

- Finding 20. 32 `get` commands were suspended, each with a reply of 1 MiB due. `serve` went from 16 to 52 MiB. A `list` waited 7.9 s,
  since four turns are given up each second, while `status` answered at once. All 32 got the whole value once they went on.
- Since d329eae a channel takes what went out on it as delivered, even if the mailbox dropped it, say with `busy`. The mailbox
  pulls it after the next comparison. But if it is then pulling from a phone that has vanished, the wake can end first, and the save stays
  pending until the next wake.
- Idle puts can hold all of the shared 10 MiB. Another `put_from` then syncs for every 64 KiB.
- 99c68d2 says that a guardian must be admitted again even if a later acceptance of that guardian was kept.

## After the last fixes for 0.4.0

A model that had written neither the code nor the check repeated it on `ace88d2`, a release build without link-time optimisation.
Each run was made once, four at a time, on the shared VM at a load of up to about 85. The old program is 0.3.0, and runs with `--slow` had five relays.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Longest waits, s | The longest was for | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 462, `--slow --narrow` | 47,489 | 4,652 | 105 | 13 | 275 | 298 | 47, 30, 16 | 107, 66, 43 | A guardian change | Passed |
| 480, `--slow --narrow` | 51,401 | 5,273 | 119 | 10 | 163 | 251 | 51, 37, 16 | 93, 63, 53 | A guardian change | Passed |
| 481, `--slow` | 29,372 | 2,885 | 120 | 15 | 172 | 284 | 40, 36, 16 | 31, 27, 23 | A guardian to heal | Passed |
| 482 | 11,399 | 1,347 | 59 | 8 | | | 39, 28 | 19, 15, 14 | A guardian to heal | Passed |
| 483, `--rot` | 9,552 | 1,156 | 50 | 5 | | | 31, 26 | 8, 8, 7 | A guardian to heal | Passed |
| 484, `--upgrade-from` | 19,626 | 2,696 | 91 | 12 | | | 32, 33 | 10, 9, 8 | A guardian to heal | Passed |

The check is unchanged since 87b92ae, and still tests each of the five promises against the record, within [what is not covered](#not-covered).

**The long waits were whole journals being copied over slow relays.** This time the records were kept.

| Seed | Wait, s | What the record shows |
| --- | --- | --- |
| 462 | 107 | A newcomer copied 80 to 100 MiB with slow trunks and stopped relays together, and was killed 7 times. Every look showed more, at most 8 s apart. For most of it that was 1 MiB in about 2 s. |
| 462 | 66 | A recovery committed in 4 s, and then fetched 80 MiB from stopped relays. Every look showed more. |
| 480 | 93 | A newcomer copied 72 to 90 MiB under both kinds of slowness, and was killed 7 times. It gained only 7 MiB in one stretch of 29 s, with three kills and no look, so a short stall there is not ruled out. |
| 480 | 63, 53 | Newcomers copied about 60 and 100 MiB, and were killed 3 and 4 times. |

So they are finding 17's arithmetic. `--narrow` has twice the clients, and its journals grow through the rushes. A slightly larger
one would overrun the 120 s. The earlier 83 s left no record, so that it had the same cause is only likely.

**Finding 20 is as the limits say.** 32 `get` commands of 24 MiB were suspended, each with a reply due, and `serve` went from 40 to 52 MiB.
64 more, afterwards, added under 1 MiB. Each time 12 got the whole value when they went on, and the rest exited with 1. Two flaws were left:

- The first `list` waited 8 s behind the 32, and 16 s behind the 64. `status` answered at once.
- The failed commands said that "`kinfold serve` stopped", which was untrue. "Too many commands are suspended" never reaches them.

**Three commits had a second reading.** ace88d2 showed nothing more, and 4c54a1c has finding 21. 300f249 changed the simulator's check twice:

| Seed | Was the old check wrong? | Is the new one as strict? |
| --- | --- | --- |
| 2098268 | Yes. The traces are the same up to the alarm, and the added looks find the fact on the leaver's synced disk. It was dropped within the same resume, when all five of the new set already showed it as settled. | Yes. It only looks at the synced disk more often. A resume by `set_online` still has no such look, so the false alarm could return there. |
| 2089031 | No. The probe's value never settled, which is the fault that 4c54a1c fixes. But the old check would also refuse the fix, since a save that is made again has no `acked`. | Not quite. The old fault would still fail it. But a settled probe now needs no `acked` on any phone with two seatings, asked for or done, whether or not it was orphaned. Its bytes are not compared there. |

### Finding 21: a recovery that repeats a thief's writes

4c54a1c takes all that a phone wrote after its request for the owner's. But `recover` on a phone with an open request gives
that request again, and forgets nothing. On a cluster from `kinfold up`:

1. A new phone runs `accept` on a device invitation, and then `recover`. Nobody approves. The owner adds it, and it catches up.
2. It is stolen. Offline, the thief overwrites one key and deletes another. The owner removes the phone.
3. It is found and synced. `recover` with a fresh link prints the old request's code, and three guardians approve it.

On ace88d2 the thief's put and delete were then acknowledged. Before 4c54a1c both stayed orphans, and the owner's values stood.
The replaced values are still in the history, and keys that the owner wrote after the removal were left alone. It takes an
unfinished request on a phone that is in use, so it is rare. But [orphans.md](orphans.md#options) rejects two designs for this very outcome.

## After the fix for finding 21

A model that had written neither the code nor the check repeated it on `31f87ee`, a release build without link-time optimisation.
Each run was made once, all four together on 28 cores. The VM's load began at 430 to 550 and fell to 40, so the three
short runs did about half of the usual work. The old program is 0.3.0.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Longest waits, s | The longest was for | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 485, `--relays 5 --slow` | 33,642 | 3,833 | 113 | 12 | 312 | 272 | 35, 32, 16 | 61, 60, 26 | A guardian to heal | Passed |
| 486 | 8,128 | 1,007 | 40 | 9 | | | 28, 24 | 27, 14, 10 | A guardian to heal | Passed |
| 487, `--narrow` | 10,093 | 1,386 | 36 | 4 | | | 27, 23 | 39, 26, 20 | A guardian to heal | Passed |
| 488, `--upgrade-from` | 13,823 | 1,761 | 81 | 7 | | | 28, 29 | 21, 18, 17 | A guardian to heal | Passed |

The check is unchanged, and still tests each of the five promises against the record, within [what is not covered](#not-covered).
It has no thief, so finding 21 was tried apart, once for each row. In each, a phone that was seated while its request was open
puts and deletes while offline, and is then recovered.

| Before that recovery | Its puts and deletes |
| --- | --- |
| The owner removes it, and it hears of that: finding 21 | Stay orphans. On ace88d2 the same script has them acknowledged. |
| The owner removes it, and it does not hear | Stay orphans. |
| The thief tries to accept an invitation first, and the owner removes it | Stay orphans. `accept` is refused while the request is open. |
| The owner recovers on another phone | Stay orphans. |
| Nobody removes it, and the owner writes one of its keys and deletes another | The owner's newer put and delete stand. Its put of a third key is saved again. |
| **The owner's removal is still queued, on a device that is offline** | **Are acknowledged,** and the removal is refused. In 0.3.0 the owner's values stood. |

The last row is the rule as [the guarantees](../docs/guarantees.md#limits-of-trust) state it: only the recovery ended that seat, and no commit
records the owner's distrust. It needs a quorum's yes for the stolen phone itself, and that phone could have had the same writes
acknowledged by going online first. The replaced values stay in the history. Reading dbc0f40 showed no other way to apply
distrusted writes, undo a newer write or lose something acknowledged.

**Finding 20.** With 32 suspended `get` commands `serve` went from 32 to 47 MiB, and with 64 more to 49. Each time 12 got the whole value.
The rest exited with 1, saying that `serve` "stopped, or hung up while this command was suspended". The first `list` still waited 8 and 16 s.

**The simulator's probe is stricter since bdd44dc, but could demand more.** A probe with no `acked` now needs another fact settled under its
key, so the original settling in silence fails. The checks of views compare that copy's bytes, and the last recovery must restore it. Seed 2089031 passes.
Two gaps were read, not reproduced:

- The copy is never counted on a quorum's disks, as a save with an `acked` is.
- Nothing demands that the original is an orphan, or that the phone's own recovery made it one. Any two seatings, asked for or done, will do.

c858044 closed both: see [the simulator's journal](hostile-simulator.md#three-stricter-checks).

## Before 0.5.0

A model that had written neither the code nor the check repeated it on `31a3ab8`, a release build without link-time optimisation.
Each run was made once, six at a time, on the shared 32-core VM at a load of 21 to 96, mostly about 35. The old program is 0.4.0, and runs
with `--slow` had five relays. The check is unchanged since 0.4.0, and still tests each of the five promises against the record,
within [what is not covered](#not-covered).

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Longest waits, s | The longest was for | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 414, `--slow --narrow` | 45,663 | 5,068 | 123 | 16 | 367 | 286 | 41, 33, 16 | 90, 60, 49 | A guardian to heal | Passed |
| 462, `--slow --narrow` | 33,997 | 3,835 | 97 | 12 | 152 | 285 | 37, 33, 15 | 58, 34, 33 | A guardian to heal | Passed |
| 480, `--slow --narrow` | 44,900 | 5,582 | 110 | 10 | 273 | 259 | 44, 34, 16 | 62, 40, 33 | A guardian change | Passed |
| 490, `--slow --narrow` | 41,525 | 4,265 | 113 | 14 | 261 | 270 | 35, 38, 16 | 68, 50, 47 | A guardian to heal | Passed |
| 491, `--slow --narrow` | 40,462 | 5,066 | 129 | 11 | 326 | 266 | 35, 32, 16 | 71, 69, 35 | A guardian to heal | Passed |
| 429, `--slow` | 31,922 | 3,924 | 147 | 12 | 225 | 298 | 36, 37, 15 | 36, 17, 16 | A guardian to heal | Passed |
| 492, `--slow --calm-first` | 27,710 | 2,996 | 118 | 20 | 159 | 254 | 30, 45, 16 | 48, 47, 27 | A guardian to heal | Passed |
| 493, `--slow --old-phones` | 34,118 | 4,045 | 151 | 16 | 205 | 300 | 42, 51, 16 | 30, 23, 20 | A guardian to heal | Passed |
| 494, `--slow --old-relays` | 32,304 | 3,592 | 155 | 16 | 239 | 262 | 35, 40, 16 | 27, 26, 23 | A guardian change | Passed |
| 495 | 13,197 | 1,660 | 74 | 5 | | | 30, 30 | 19, 16, 13 | A guardian to heal | Passed |
| 496, `--narrow` | 15,299 | 2,211 | 48 | 8 | | | 29, 25 | 22, 20, 20 | A guardian to heal | Passed |
| 497, `--rot` | 10,013 | 1,180 | 49 | 7 | | | 26, 23 | 9, 7, 6 | A recovery | Passed |
| 498, `--upgrade-from` | 16,956 | 2,222 | 96 | 10 | | | 33, 32 | 16, 13, 8 | A guardian to heal | Passed |

| Seed | Wait, s | What the record shows |
| --- | --- | --- |
| 414 | 90 | One owner seated the guardian again only after 69 s, behind another guardian change, a change of devices and a recovery. That took 4 s. The wait also covered a third owner's change, which made the same guardian a newcomer. |
| 491 | 71, 69 | Two guardians lost their seats. One owner was in a rotation amid cut trunks, and then seated them in turn, in 30 and 4 s. |
| 490 | 68 | The last owner invited the guardian after 63 s, behind a guardian change and rotations. Seating it took 3 s. |
| 480 | 62 | A newcomer caught up with a journal that grew from 32 to 56 MiB, from stopped relays, and was killed 4 times. |
| 490, 414 | 50, 48 | Newcomers copied 80 MiB or more under both kinds of slowness, and were killed 4 and 5 times. That is about 2 MiB/s, where 0.4.0 had about 1. |

**Finding 17 is closed as a fault, and what remains is a limit.** No change of guardians took over 62 s, where 0.4.0 had 93 and 107. The promises name
no time, and [the limits](../docs/limits.md#overload) say that a change waits for its copy. But the check can still overrun its 120 s, in two ways. At 2 MiB/s a full
journal needs more, and [starved cores](link-window.md#the-window) took 140 s. And the longest waits are now an owner's changes queueing behind each other,
as in seed 429 before 0.3.0. No window shortens that, and 90 s is the longest such wait in a pass since urgent frames.

**The larger turn makes `--narrow` milder, for time only.** A relay may have 4.1 MiB unconfirmed and not 1.1, so the quicker copies
show the new default, and not that the old bound is now met. That is fair, since the check never set `link_window_bytes`. It is still an overload: in each
run with `--slow --narrow` one relay said `busy` 776 to 1,197 times, and none passed 38 MiB. No run has `link_window_bytes` at 1 MiB.

The other findings were tried apart, through the client, once for each case.

| Finding | Case | 0.4.0 | Now | Verdict |
| --- | --- | --- | --- | --- |
| 18 | `serve` starts four times behind eight clients that each hold the home for 8 s | 14 s, 24 s, and twice over 45 s | 6.1 s each time, the rest of one client's turn | Closed |
| 20 | 32 `get` commands of 24 MiB are suspended with a reply due | A `list` waits 8 s, and 12 end whole | 0.06 s, and all end whole. `serve` peaks at 23 MiB. | Closed |
| | 96 such, or 64 `put` | | 0.2 s, all whole, and 21 or 38 MiB | Each command keeps 1 MiB of shared memory, as the limits say. The check's peaks cannot see that. |
| 21 | The removal is committed, or `recover` is given a link again: 13 cases, with queued removals and upgrades | With a queued removal, the thief's writes are acknowledged | The owner's values stand | Closed |
| | Neither: four cases | | The phone's writes are saved again, except on keys written since, or from before its first wake on 0.5.0 | The rule in [the guarantees](../docs/guarantees.md#limits-of-trust) |
| 22 | A thief queues `devices add`, and the phone is removed and added again | The thief's phone reads the data | Refused, also after a recovery | Closed |
| | The thief admits an acceptance, and objects to a recovery | The acceptance stays. So does the objection, if the phone did not hear of its removal. | Both are gone | Closed, but for the next row |
| | The data folder is then put back from a copy made before the removal | | **The acceptance is back,** and `guardians change` takes it | Open, and small: the owner must name that phone, and a quorum say yes |

**Three commits had a second reading:** c5ce7ba, e9831f4 and c065532. It found nothing that loses data, answers wrongly or stalls for good. The last row above
is a gap in c5ce7ba: the acceptances are in the store, and the mark that they must go is erased from the vault. With e9831f4, a phone that is
receiving on another link leaves a dead mailbox after up to 30 s and not 10. That was read, not reproduced.

## After the last fix for 0.5.0

A model that had written neither the code nor the check repeated it on `205a098`, a release build without link-time optimisation.
Each run was made once, all five at once, on the shared 32-core VM. The load was 25 to 78 for the four minutes that the first four took,
and fell to 4 while seed 504 ran on alone. So that seed had a milder machine than the slow runs above. The check is unchanged, and the old program is 0.4.0.

| Seed | Calls | Acknowledged | Commits | Recoveries | Kept waiting | Claims | MiB | Longest waits, s | The longest was for | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 500 | 8,833 | 1,114 | 46 | 7 | | | 29, 26 | 28, 17, 8 | A guardian to heal | Passed |
| 501, `--narrow` | 10,893 | 1,492 | 34 | 5 | | | 29, 24 | 20, 20, 19 | A guardian to heal | Passed |
| 502, `--rot` | 7,658 | 898 | 41 | 6 | | | 30, 28 | 15, 10, 9 | A guardian to heal | Passed |
| 503, `--upgrade-from` | 13,406 | 1,608 | 78 | 10 | | | 29, 27 | 13, 9, 7 | A guardian to heal | Passed |
| 504, `--relays 5 --slow` | 29,082 | 3,357 | 153 | 19 | 267 | 274 | 36, 39, 16 | 44, 39, 15 | A guardian to heal | Passed |

**The gap in finding 22 is closed.** It was tried apart, through the client. A thief admits an acceptance and the home is copied.
The phone is removed and added again, and the copy is put back.

| Case | Before 205a098 | Now |
| --- | --- | --- |
| The data folder is put back, whether or not the phone heard of its removal | The acceptance is back, and `guardians change` seats that phone | It is gone, and `--add` answers `not_found` |
| The whole home is put back, and the phone is added once more | The same, if it had heard. The other case was not tried. | Gone in both |
| The data folder is put back while the phone is offline, before it is added again | Not tried | Gone once the phone hears of its new seat |
| The data folder is put back, damaged and scrubbed | Not tried | Gone |
| The owner admits someone after any of these | Not tried | The change is done, the old value is there, and a new save is acknowledged |
| No thief: a guardian change is queued, then the data folder is put back | Not tried | The change is done, with its newcomer |
| No thief: five kills, then a scrub that has nothing to repair | Not tried | The acceptance stays |

A phone that has not yet heard of its removal still lists the thief's acceptance. A change that named it in that moment was queued, and then refused.

**A second reading of 205a098** found nothing that loses data, answers wrongly or stalls. A queued operation keeps its own copy of each seat in the vault,
and an identity that is not yet founded keeps its acceptances when the folder is put back. The cost is that an honest acceptance must be admitted again, as
[the manual](../docs/guardians.md#when-a-guardian-change-waits) says. Until then a present guardian who accepted anew keeps its old seat in a change
that does not name it. That was read, not reproduced.

## Before 0.6.0

Each run now also puts back 24 copies, from every phase. All ran on a machine with two to four times as much work as cores.

| Seed | Program | Options | Calls | Acknowledged | Violations |
| --- | --- | --- | --- | --- | --- |
| 901 | 0.5.0 | | 13,271 | 1,636 | Old values and old epochs came back, as the new part was meant to show. |
| 903 | Before wire 3 | | 11,809 | 1,469 | 1: epoch 0 again |
| 904 | Wire 3, with a relay's first store | `--relays 3` | 11,916 | 1,353 | 2 of epoch 0 again. A relay with a flipped bit exited 5 times. |
| 905 | `96e68be` | `--rot` | 9,295 | 1,087 | None, with 170 damaged folders |
| 906 | `a4c7679` | `--relays 5 --slow` | 21,244 | 1,479 | 15: epoch 0 again |
| 907 | `a4c7679` | `--narrow` | 12,923 | 1,558 | 2: epoch 0 again |
| 908 | `37b5711` | | 9,868 | 1,076 | None |

"Epoch 0 again" is one fault. A guardian's home was put back to before its first seat. Invited again, it showed epoch 0 of a journal
whose later epochs it had shown. It was mended before `37b5711`, and only seed 908 ran after that. The update in place from 0.5.0 passed on `96e68be`.

The new part had three mistakes of its own. Its saves were counted against the others' cuts, it went on asking guardians after its recovery had
committed, and one lie was told about a value that its owner never had.

### With moves and a deletion

These ran on a busy machine too. The first runs of seeds 1001 to 1003 had no moves or deletion yet.

| Seeds | Program | Options | Violations |
| --- | --- | --- | --- |
| 1001, 1004 | `7b7374b` | | None |
| 1002 | `7b7374b` | `--narrow` | 1: a newcomer's copy stood still, so a guardian was not well in 120 s. [Fixed](review.md#a-review-of-the-changes-since-050), and the seed then passed. |
| 1003 | `7b7374b` | `--slow` | None, but no relay was overloaded. |
| 1005 to 1012 | Up to `f0aa042` | Each option | None. Two runs waited nearly a minute for a relay that had said `busy` as it started, which is fixed. |
| 1013 to 1018 | `d076d6a` | Each option | None. Seed 1017 under `--slow` took 107 s and 97 s of the 120 in two runs. In the second, the relays kept falling silent for a minute of that. |
| 1021 | `10b5d9b` | | None in 11,526 calls, with 1,373 acknowledged |
| 1022 | `10b5d9b` | `--narrow` | None in 22,653 calls, with 2,549 acknowledged |
| 1023 | `10b5d9b` | `--relays 5 --slow` | None in 22,091 calls, with 1,589 acknowledged |

On `10b5d9b` the update in place from 0.5.0 passed too, and `tools.faults` with seed 1 restored all 26,269 acknowledged values of 540 identities.

## Before 0.8.0

These ran on `6b91f0fe`, on 32 cores with a load average of 60 to 160. None lost data or gave a wrong answer.

| Seed | Mode | Calls | Acknowledged | Violations |
| --- | --- | --- | --- | --- |
| 944186401 | `--relays 5 --slow` | 16,936 | 1,272 | None |
| 944186403 | Plain | 9,290 | 998 | None |
| 944186404 | `--narrow` | 30,352 | 2,213 | 1: a guardian was well only after 134 s |
| 944186405 | `--rot` | 7,521 | 790 | None |
| 944186406 | `--relays 5` | 9,415 | 948 | None |
| 944186407 | From 0.7.0 | 14,361 | 1,674 | None |
| 944186408 | From 0.6.0 | 15,657 | 1,787 | None |
| 944186409 | From 0.5.0 | 16,508 | 1,817 | None |

**The late guardian** needed a new seat. That change waited 35 s for an earlier one, and then 97 s for the guardian to copy a journal that grew from 23 to 48 MB.
The copy had advanced at each look, but moved under 5 MB in its first 40 s.

| Trial, with the same limits | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| A newcomer copies 40 MB from idle relays, three times | 0.8 to 1.2 s | 0.7 to 1.2 s |
| The slowest of three guardian changes under this load, with no faults | 36 s | 23 s, and 102 s on an unoptimised build |
| What both relays sent meanwhile | 11 MB/s | 12 MB/s |
| The longest wait of that seed, side by side, each with its own release's check | 53 s | 121 s |

Under that load the gates of 0.8.0 were full in every sample, so the relays sent about as much as the owners' new saves needed. A newcomer gets what is left.
The likely reason that it now gets less is that notes [go first](order-of-photos.md), with the chunks that they descend from. No trial has isolated that.
These trials also found that a relay [slowed the uploads](bulk-copies.md#what-failed-or-was-left) of such phones.

## Where the checks were wrong

- Finding 12 was first tried with 226 starts on one damaged page, and none provoked it. Only one page
  of a small store does: one that a wake reads and opening does not. The test puts back the same
  inodes for each try, because a phone that notices a copy reads every journal while it opens.
- An operation behind a recovery that has too few approvers never ends. That is the queue of the
  script format, so `odd_scripts.py` allows it.
- `check_history.py` takes guardian changes to win in line order, but two devices' changes need
  not (once in 400 scripts). `odd_scripts.py` counts those holders again. It also takes any read on
  a phone whose recovery was refused for an early one, so such phones are not added later.
- At first a guardian that said `removed` counted as healed. That hid finding 10 and let three
  guardians fail at once, and the stall that followed is what showed it.
- It then went by the roster that the owner last read, so a guardian that was being seated counted as
  healed. That is how seed 30 came to have three failed guardians. Now a guardian counts from its
  invitation on, and its whole half of the pool must be well before the next harm.
- The check of yeses failed the first upgrade (seed 102), on "5 of 0". A change that is open at the
  upgrade gets a new code, and the five had approved that very proposal under its old one. The check
  now carries them over to that one code.
- It left a guardian alone once that had every fact. In seed 115 the guardian still lacked receipts
  (finding 15), so the wiped device could not show its last view again, and rightly said `busy` for
  120 s. The first guess was a livelock between transfers, and 77 repeats of the step on the same homes all
  took under 4 s. The check now waits for equal receipts too. The second run of 115 is with that.
- In the calm, an owner looked for lost seats only once. In seed 4 on e5edf1b a device was put back
  0.4 s before that look, and the check then waited for values from a phone that rightly asked for
  a new seat. Since 5b0ede3 the owner looks again, but only if a device's vault really was put back.
  With that fault made on purpose, the old check stalls and the new one ends in 0.8 s.
- In seed 403 a device that had been damaged 26 times could start no more logs, as the limits say, and the
  check took the refused save for a late one. The owner now does what the manual asks, and all take their
  turns again. Such a refusal is a violation unless 16 harms to that device's disk came before it. Seed 421 forced it with
  15 wipes of one device. It passed then, and would now fail.
- Seeds 407 and 408 were started from a shell that then exited, and their paused nodes died of SIGHUP. A paused
  `sleep` did the same.
- Cuts leaked through other phones' wires, and a repair's copy passed for a value that nobody saved: [both trials](promise-check-false-alarms.md).
- The proxy's guess that a phone was told to wait is dropped if the relay was paused meanwhile. So it saw none in a storm
  of seed 414 in which 121 of 375 samples had phones at the gate. In ten later runs it saw 881 where the relays logged
  2,486, and 13 to 75% in a storm. The log now counts, if the relay's program has that line. That is easier to satisfy, but
  those ten runs would also have passed by the guess, which is still recorded as `seemed_waiting`.

## Not covered

A power loss, since `kill -9` keeps what the kernel has: `python3 -m tools.faults` does that. Lying peers,
full disks, and all that takes days but a deletion: waiting periods, silence and a compaction's release. Damage to a
guardian that never scrubs. Phones that dial each other, except in fleet scripts. A change of the relay list. Old and
new relays in one list. A wait at the gate that reaches 50 s. `Phone::wait_caught_up`, which may answer before a wake ends. Under
`--narrow` it is the limits that answer `busy`, and not a slow machine. Memory is checked against a
fixed bound for minutes, which shows no slow growth. A seed fixes the draws but not the timing, so
a failed run keeps its folder, and `--record FILE` checks it again.

Of what the project sets out to do and the manual promises, these are tested only in part, or elsewhere:

| Promise | What this check leaves out |
| --- | --- |
| The planned scale | Its rates, 30 journals on a guardian, and days of backlog. There are 27 identities at most by default, all with 3 of 5. |
| Acknowledged means durable | The three holders are counted only for the crowd. For the owners they are inferred from cuts and the disaster. |
| One state | Values are compared between an owner's devices, once it is calm. Guardians are compared by counts, and by what they restore alone. |
| One commit | That a refusal names the winner, except for recoveries. |
| Deletion | What is left on a relay's disk. The hostile simulator checks that. |
| Recovery is whole or refused | That two yeses release no key: it sees only reads and counts of facts. |
| Bounded memory | Clients other than the crowd's wakes, many large puts at once, and suspended commands. No journal is filled on purpose, so `full` is not demanded. |
| Whatever the clocks say | All nodes share one true clock. Only fleet scripts and the simulator set it wrong. |
| Bypasses | They are not counted, so their bound is untested. A phone's own wires are never delayed, so a bypass escapes slow trunks wholly. |
| Done in 120 s | The clock is read only after a try that failed, so a last try may end later. The printed waits would show that. |
