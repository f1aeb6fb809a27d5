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

## Open: peak memory with 30 friends

With 130 friends the peak is now 2 to 6% higher for the long history. With 30 it is 13% higher online,
and 17% when fetching all at once. Both peaks are lower than in 0.1.0, but the short history's fell more.
A page cache of 256 KiB in place of 1 MiB removed the second difference and not the first. The likely
cause of that one is that the short history is written in under a second, too soon for the buffers
of frames to reach their bound. That was not isolated.
