# What a phone costs outside its core

**Decision:** an opening reads only the parts of its logs that are in use, a small commit makes fewer file calls, a closed phone leaves its thread to the next,
and a release compiles each crate as one unit. **The aim of half of 0.7.0's CPU for a fact is still missed.** `docs/figures.md` of 0.9.0 has the result.

## The problem

The [vault's log](vault-log.md) had halved the syncs, and `fleet bench` still took 7.9 ms for a fact, as 0.7.0 did. These are shares of all its CPU at `8414cf58`,
from one profile with call stacks on a busy virtual machine. That has no counters of cycles or instructions.

| Threads | 0.7.0 | Then | Of that, in the kernel |
| --- | --- | --- | --- |
| The phones' nodes | 67% | 63% | 21% |
| The hosts' network and schedule | 12% | 12% | 6% |
| The relays' workers | 21% | 17% | 4% |
| The relays' disk threads, which 0.7.0 counts as workers | | 7% | 2% |

| Cause, on phones | Share |
| --- | --- |
| The vault's entry: its sync, its rename and its folder's sync | 8.5% |
| The store's log and checkpoints, and whole vaults | 7% |
| Opening and closing | 8.5% |
| Starting and ending threads | 2.5% |
| Dials and handshakes | 4% |
| Sending frames, and waking the node's thread | 4% |
| Signatures, with threshold signatures | 8.5% |
| The allocator, for all of these | 8% |
| The core's logic, the runtime and the harness | 24% |

A fact made about 50 switches between threads. Four in ten waited for a disk: ext4 with no journal sleeps three times in each sync.

## The limit

`fleet sim` played the same script in 52 CPU seconds on that machine, with no disk, TLS or threads. Twice 0.7.0's figure allows about 60 for everything.
Of the 52, Ed25519 took about 11 and threshold signatures about 7. So no change outside the core could reach the aim.

## What each change gave

Small gains are shares of profiles before and after. The others are runs side by side with 70 to 110 identities, which differ by up to 4% with no change.

| Change | Gain | For an app |
| --- | --- | --- |
| A closed phone's thread waits for the next phone | 2.5% | Only if its process lives on between wakes |
| An opening reads the store's log up to its end, and not the whole of both files | 0.9% | Yes |
| It reads the vault's slots and used cells, and not all 290 KB or more | 0.5% | Yes |
| TLS signs with the key that the node has expanded | 0.3% | Yes |
| The boot's name is read once, and the queue of events is made for the first watcher | 0.3% | The second |
| A small commit reads 32 bytes of the header and not 8 KiB, leaves the log's second file for later, and changes no time of access | 0.6% | Yes |
| The tree's reads and the log's replay allocate less | The store had made a sixth of all allocations. The time was too small to measure. | Yes |
| Each crate is compiled as one unit, in two pairs | 6.0 and 4.5% | With the bindings. A Rust app sets `codegen-units = 1` itself. |

Two of them move a check, and one a write.

- The vault looks for the remains of a torn write when it stores a blob, finishes a write or finds damage. It did at each opening. Only a new blob erases a key, so none outlasts its erasure.
- A bad sector past the end of the store's log is now found by the opening after a write has failed, or by the scrub.
- A commit that has a redo reaches the log's second file with the next sync, or as the store closes. Until then the vault has it twice.

An earlier set of runs in turns, with whole-program optimisation, had 156, 124 and 151 facts per CPU second against 0.7.0's 126, 116 and 112.
On time were 99.54, 98.85 and 99.50%, against 98.96, 98.84 and 98.54%. The machine's host was busy from the second pair on.
The single units also cost time: building the program and a benchmark at once took 250 s on 32 cores, where 0.7.0, which is smaller, took 89.

## What failed

| Trial | Result |
| --- | --- |
| [Sockets on the node's thread](sockets-on-the-nodes-thread.patch), which saves a switch for each frame | −2% on a disk, and 0% with the files in memory |
| Whole-program optimisation besides the single units | +0.6 and +3.4%. A build on 32 idle cores takes 395 s, where 0.7.0 takes 75. |
| mimalloc 2, jemalloc and tcmalloc, in two runs | −3 to 0%, though the allocator is a tenth of the profile. Its cache misses probably just move to its callers. |
| Huge pages for the heap | 0 and +1% |
| Huge pages for the code | −4%, in one run |
| One worker thread in each relay | +3 and +4%, with 0.3 to 0.7% fewer saves on time. A storm needs them all. |
| `SCHED_BATCH` for all processes | +4% on an overloaded machine. It is the operator's to set. |
| No sync of the folder between the vault's halves, except on F2FS | About 0.1%. A test of a kill and then a cut rests on that sync, so it stays. |

## What was not built

| Idea | At most | Why not |
| --- | --- | --- |
| A counter in an extended attribute, in place of the name's sync | 1.4 syncs for a fact, a third of a guardian's, and 2% | A restore in place that also restores attributes would pass after a power loss (R15). |
| Parity in place of the second copy of a large record | 0.8 MB of a guardian's 3.8 MB a day | Losing the log's first file would then lose pending saves. A guardian writes each byte three times: to both files of the log, and to the tree. |
| Profile-guided optimisation | Not measured | A profile fits one target and one set of features, so apps would not get it. |

## Late saves

With the files in memory, 70 of 15,386 saves were late. In nine of ten, the third guardian woke 2 to 66 ms before the owner's window ended.
A guardian that was online held a save after 2.3 ms at the median. One that woke took 38 ms, of which opening was about 3 and dialling about 2.
The rest was the backlog of all its wards, with their agreements.

Since a guardian [gives the awaited receipts first](short-path.md), those take 25 ms on an idle machine with a disk, and took 47 in 0.7.0.
The wrong guess was that syncs made them late.
