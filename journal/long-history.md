# A guardian with a long history

## Problem

No start or wake may cost more because a journal is long. `cargo bench -p kinfold --bench history --
guardian 130` has real owners write 5 million facts with 1,000 rotations, and compares a guardian's
process with one that has a hundredth of that. In 0.1.0 a start took 11 to 30% longer, and an idle wake
42% longer.

## Causes

Each was found by running the same process on both stores under `strace` and `callgrind`.

| Found | Change |
| --- | --- |
| A phone kept 64 journals decoded, and a wake walks them all three times. With 130, every visit was a load. | It keeps 256, which is all that it may hold. |
| A load read the roster from wherever the last commit had put it. Those pages overflowed the cache: 986 reads against 161. | The current roster changes in place, beside the summary: 170 against 156. |
| After one rotation a journal's record in the vault has a vote and a closing, which doubled the vault. | A vote goes once the phone speaks in a later epoch. It will not act without that commit anyway. |
| A start read both halves of the vault's file, copied the newer and encoded it again. That was more page faults than instructions. | It reads the newer half, and keeps that buffer. |
| A start reads the store's log, which a long session left at any length up to 256 KiB. That alone moved it by a tenth. | A session that has moved its log once also empties it on closing. |

Medians of 201 starts in turns, on a busy 32-core AMD EPYC virtual machine, in microseconds:

| | Start | Idle wake |
| --- | --- | --- |
| 0.1.0 | 1,121 and 1,397 (+25%) | 5,879 and 8,398 (+43%) |
| With the first and fourth changes | 1,059 and 1,155 (+9%) | 4,601 and 5,796 (+26%) |
| With the first four | 1,027 and 1,055 (+3%) | 4,374 and 4,597 (+5%) |

Other runs gave the wake up to +13%. What is left is a step and not a slope: a summary lists the
statements of two epochs, and most of the short journals have had only one.

The closing stays in the vault, because a take-over may need it after the data folder is lost.

## Wrong guesses

A deeper tree and the closings in the store were blamed for the wake. A wake reads no closing, and the
depth costs 14 reads in all.

## Open: peak memory

The long history's peak is 1 to 2 MiB higher, which is more than a tenth. One run had put 130 friends at
2 to 6%, but three more on a busy machine gave 10 to 18%. The same peak moves by up to 1 MiB between runs.

`/proc/PID/smaps`, read every 20 ms with 30 friends, shows where it goes. Code and stacks do not differ.

| Where | A hundredth, then all, while online | Cause |
| --- | --- | --- |
| The node thread's heap | 1.0 and 2.3 MiB | 0.9 MiB is SQLite's cache, which the short history never fills: with 128 KiB of cache it is 1.0 and 1.4. The rest was not traced. |
| The network thread's heap | 0.3 to 1.3, and 1.3 to 1.5 MiB | Frames that wait for the node, up to a link's window. With room for 256 KiB of them it is 0.5 and 0.8. |

Commit `e07176e` gave a phone with no identity of its own a cache of 128 KiB. Medians in MiB, of three runs
without it and four with it, on a busy machine:

| | Cache of 1 MiB | Cache of 128 KiB |
| --- | --- | --- |
| 30 friends, online | 10.3, 12.2 (+18%) | 10.1, 11.1 (+10%; runs from 6 to 15%) |
| 30 friends, one wake | 10.9, 12.4 (+14%) | 10.5, 11.0 (+5%) |
| 130 friends, online | 11.7, 12.9 (+11%) | 10.6, 11.8 (+11%) |
| 130 friends, one wake | 11.8, 13.2 (+12%) | 11.0, 12.1 (+10%) |
| A guardian's catch-up, facts a second, five runs in turns | 851,000 | 825,000 |
| A device's | 476,000 | 468,000 |

It was removed. It does not bring the gap reliably under a tenth, because with 130 friends the short
history's peak falls as far. It does nothing for a guardian that also has an identity. And a device was
up to 2% slower in all five pairs, for a reason that was not found.

A cache of 256 KiB for every phone was worse: in one run under heavy load, a device caught up at 57% of
its speed. Less room for frames was not tried against catch-up or overload.
