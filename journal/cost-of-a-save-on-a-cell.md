# What a save costs a relay of a cell

**Decision:** a relay's small blocks come from mimalloc, which saves 8% of its CPU. Three small changes to its data save 1.7% more.
Huge pages would save another 8%, and stay the operator's choice. **The aim of 300 µs a save is missed:** it takes about 600.

## The problem

A cell with a site killed should carry 12,000 saves a second on four cores a relay. 1f96463d carried 5,100 here, at 646 µs a save on the busier relay.
This page is about all of that but [signatures and handshakes](cheaper-signatures.md) and the twins' rounds.

## How it was measured

`cargo bench -p kinfold --bench relay -- ceiling PROGRAM` has an open load of puppets, and `benches/relay/ceiling.rs` has its settings. The load takes about 350 µs a save itself,
so its eight cores should reach 20,000 a second. No relay has let it show that. At 50,000 it lagged in one second of six, and ran out of open files, which it reports.

The machine was a virtual Xeon whose other cores were busy. The same program took from 620 to 850 µs a save from one minute to the next, and two cells on different cores differed by 6%.
So each pair below ran **at the same time, on the same cores, with the same `seed`,** at 2,800 to 3,200 saves a second. Sharing cores makes each figure higher than it is alone.
The builds had no link-time optimisation.

| % of the busier relay's CPU, at the start | |
| --- | --- |
| Signatures of facts and statements | 20 |
| Handshakes | 7 |
| glibc's allocator, with its locks | 15 |
| Saving mailboxes | 5 |
| Reading rows, half of them the slip | 5 |
| Finding mailboxes in the cache | 2 |
| Sockets | 4 |
| The rest, in which no function has 2% | 42 |

## The allocator

Threads free what others have allocated: frames, stakes, and the parts of mailboxes. glibc locks the other thread's arena for that, and those locks caused most context switches.

| Pair | µs a save | Resident MiB |
| --- | --- | --- |
| glibc, against mimalloc up to 8 KiB | 786 and 722, 787 and 734, 786 and 719 | 609 and 659, 609 and 650, 607 and 671 |
| The last, against it with huge pages and up to 64 KiB | 713 and 659 | 649 and 767 |

These earlier pairs ran on different cores, so each may be off by 6%:

| Pair | µs a save | Resident MiB |
| --- | --- | --- |
| glibc, against mimalloc up to 8 KiB | 668 and 654 | 609 and 654 |
| Up to 8 KiB, against up to 64 KiB | 629 and 622 | 656 and 661 |
| Up to 8 KiB, against it with huge pages | 639 and 586 | 652 and 694 |
| glibc, against mimalloc for everything | 682 and 622 | 612 and 669 |
| glibc, against the same with huge pages | 710 and 625 | 623 and 808 |
| glibc with huge pages, against the same | 713 and 657 | 638 and 773 |

[An earlier trial](a-flat-profile.md) found no gain, for returning guardians at a light load.
The allocator alone did not raise the ceiling, which the twins' link still set: 5,106 and 5,104 saves a second, in the one pair of three that other programs left alone.

**Only a relay uses it, and only up to 8 KiB.** That takes an allocator of our own with about 40 lines of `unsafe`, and a look-up for each small block that is freed.
mimalloc for the whole program would be two lines. But it reserves 1 GiB at its start, which counts against a limit on data, and it copies a large value that grows, where glibc remaps it.
Phones' commands have promises about both, and gain nothing from it. The larger blocks gained a relay nothing that could be measured.

| What it costs | glibc | Now |
| --- | --- | --- |
| An idle relay on 32 cores, MiB | 2.0 | 3.3 |
| Each of 1,500 idle devices on a lone relay, resident KiB | 13.6 | 14.6 |
| A lone relay's peak under floods, MiB | 328 | 398, 430 |
| A cell's | 354 | 398, 357 |
| `fleet bench`, facts for each CPU second | 126.5 | 127.0 |
| Its saves on time | 98.3% | 98.0% |

The benchmarks that start a relay in their own process, such as `relay -- crowd`, still measure glibc.

**Huge pages are off.** `MIMALLOC_ALLOW_THP=2` turns them on, and [the unit](../packaging/kinfold-relay.service) has the line. They cost a cell's idle relay about 30 MiB on 32 cores.
On a machine whose memory is full of cached files a fault may wait until the kernel has gathered one, perhaps under a mailbox's lock. No long run has shown what that does to p99.
The first version used mimalloc's feature `no_thp`. That was a mistake: it forbids huge pages to the whole process and all its children.

## Smaller changes

Each is too small to time, so these are samples of two profiles that were taken side by side. One has 62,102 in all, and the one with all six changes 61,094.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A journal's uncounted growth lies beside its rows, and not in a tree | 508 | 98 | Yes |
| The cache has one part for every four mailboxes, and not 1,024 | 1,935 | 1,530 | Yes |
| A head's layer is written in place | 1,123 | 918 | Yes |
| The log keeps its buffer between syncs. It grew under the lock that all writers need. | 335 | 286 | Yes |
| The depot's index compares names as numbers | 854 | 860 | No |
| Rows are decoded where they lie, and short keys are compared without their bytes | 3,149 | 3,376 | No |

[The patch](cost-of-a-save-on-a-cell.patch) has the last two. **The wrong guess was that calls of `memcmp` and `memmove` cost that time.** They are only where a thread first touches cold memory.
Without the call, the next instruction waits instead. What gained was leaving out a whole node or array.

## What recent fixes cost

| % of the profile | |
| --- | --- |
| The budget for links' memory | 0.5 |
| The depot's file `synced` | 0.04 |
| The scrub, which runs only while all three sites are sure | 0.09 |

Those are the shares of their own functions. What they do to caches is not counted.

## What stands in the way

At 5,500 saves a second, signatures and handshakes were 33% of 615 µs, which is 200 of the 300 that the aim allows. The allocator is still 7%, the kernel about 11%,
and the rest is flat. Each of a save's six rounds touches a mailbox that no core's cache holds, on two or three threads.

- **Check a signature once in a cell.** The taker's second check is 11% with a site killed, and more with three. It would change what a relay accepts from a twin.
- **Keep the twins' digest with the mailbox.** Working it out again reads the slip and the words for each round, which is 2.5%. A stale one would confirm a save that a twin lacks.
- **Keep each mailbox on one core,** from the phone's frame to its round. That is a new design, and was not tried.
- Profile-guided builds reach all of a flat profile, and were not tried either.
