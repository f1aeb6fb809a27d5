# A guardian with a long history

## Problem

No start or wake may cost more because a journal is long. `cargo bench -p kinfold --bench history --
guardian 130` has real owners write 5 million facts with 1,000 rotations, and compares a guardian's
process with one that has a hundredth of that. In 0.1.0 a start took 11 to 30% longer, and an idle wake
42% longer. In 0.2.0 the peak memory was 8 to 21% higher.

## Start-up and an idle wake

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

Other runs gave the wake up to +15%. With 130 friends it takes 13.5 and 14.4 million instructions. Of
the difference, 0.4 million is the store's deeper trees, and 0.3 million is decoding: a summary lists the
statements of two epochs, and most of the short journals have had only one. Both were left.

The closing stays in the vault, because a take-over may need it after the data folder is lost.

A deeper tree and the closings in the store were blamed for the wake's 42%. A wake reads no closing, and
the depth costs 14 reads in all.

## Peak memory

`heaptrack` gave what was live at each history's peak, `/proc/PID/smaps` what was resident, and `strace`
when the heap moved. Sizes are in KiB, for a hundredth and then for all.

| Found | Change |
| --- | --- |
| SQLite's cache: 190 to 330 against 1,100, with 30 friends. | Other people's journals and the scrub get a quarter of it. A phone's own journal still gets all. |
| A link's whole window waited in the heap: 1,180 live in both. The holes between frames made that 1,300 resident against as much as 2,500. | A connection reads two frames ahead of the node. The rest waits in the socket, which is the kernel's memory. |
| Even two frames of changing sizes made the heap shrink and grow 40 times a second: 390 against 640 to 720. | Large frames take turns in two buffers. |
| A run is in memory three times: in its frame, decoded, and encoded for the store. A long history has full runs. | A frame is full at 64 KiB, not 128, and a run at 512 facts. A row is encoded into a buffer of its exact size. |
| Receipts that wait for their facts moved to a new vector after each run: 135 against 268, with 130 friends. | They stay in place, with no spare room. The vault's bytes keep their buffer too. |
| Each 4 MiB started a thread to sync them. Its ending paged in 190 of the C library. | One thread stays. |
| The scrub read 8 rows at once, which can be 8 runs. This was found by reading: the benchmark is too short to scrub. | A phone reads one. |

Medians in MiB on a busy machine, of three runs of 0.2.0 and five since:

| | 0.2.0 | Since | Each run since |
| --- | --- | --- | --- |
| 30 friends, online | 10.4, 11.7 (+12%) | 9.2, 9.7 (+5%) | +2.4 to +6.5% |
| 30 friends, one wake | 11.0, 12.0 (+10%) | 9.5, 9.7 (+2%) | -0.2 to +4.7% |
| 130 friends, online | 11.8, 12.9 (+10%) | 10.3, 10.8 (+4%) | +1.7 to +5.5% |
| 130 friends, one wake | 12.0, 13.4 (+12%) | 10.4, 10.9 (+5%) | +1.5 to +6.9% |

With the benchmark changed to give each measured guardian an identity and 20,000 saves of its own, the
eight figures of four runs were -0.7 to +6.4%.

What is left is about 250 KiB with 30 friends and 550 KiB with 130. It is a step for each journal that has
had a rotation and a full run: two epochs' receipts and inventory, and a closing in the vault.

The measure is noisy. Resident code moves by 200 KiB with the address layout. And once a process has freed
memory, the kernel's `VmHWM` was as much as 5% under the peak that `smaps` showed, mostly in short runs.

A phone that dials its friends, with no relay, has two frames for each connection, up to 4 MiB in all.

### Options that lost

| Option | Result |
| --- | --- |
| 256 KiB of cache for everything | A device's catch-up read the same number of pages, but saves in batches were 5 to 12% slower. |
| 128 KiB for a phone with no identity (`e07176e`) | It left +5 to +11%, and did nothing for a guardian that is also an owner. |
| A smaller budget for the frames of all connections together | Not built. A phone sees that it is behind by how long frames wait, so it would stop answering `busy`. |
| Buffers that grow by powers of two | Each size that they outgrew left a hole: 290 KiB while online. |
| Writing a new vault file's zeros in blocks | They were the live peak, but nothing resident changed. |

### Speed

The smaller cache costs reads: 1,057 against 744 when 130 short journals are fetched. Eleven such wakes in
turns took 420 ms before and 449 after, with ranges of 379 to 485 and 355 to 503. With 30 friends they
took 184 and 181. Overload and recovery did not change by more than their noise.

Reading only two frames ahead probably costs a wake-up for each: a catch-up of one journal takes 7 to 8% more CPU,
with its relay's. In medians of 45 in turns, a guardian's took 210 ms before and 208 after, and a device's
388 and 401, with lower quartiles of 373 and 371. With a faster signature check and the one sync thread
as well, they took 203 and 393.

The profile of a long wake also showed a cost that grew with epochs times runs. After each run a guardian
tried every closing that it owed, although none can be given before its facts have come. That was about a fifth
of the wake with 130 friends. While a pull has more to bring, it now tries only the first and the last.
