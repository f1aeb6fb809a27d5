# A relay's profile is flat

**Decision:** a link is woken once for a whole commit, statements are sent as they are stored, and a head's search reads fewer keys.
Together they gain a lone relay about 4% of a day and 8% of a returning guardian. They gain a cell with young mailboxes nothing that could be measured.
**The aims for CPU are still missed.** Huge pages gain a storm 7%, and are left to the operator.

## The problem

A returning guardian should cost half of 0.9.0's CPU on one cell, and a quarter on a lone relay with old mailboxes. [It took 0.56](what-a-cell-costs.md) and [0.53](old-mailboxes.md).
The guess was that signatures are checked twice, or that whole heads are hashed for a small change. Neither is so. A cell's 90 checks take 2.8 ms, which is one check on each twin.

All figures are from builds without link-time optimisation, on a machine with two or three times as much work as cores. Variants ran at the same time on the same cores. Equal programs differed by up to 4%.

| % of CPU for a returning guardian | One cell, young | Four cells, young | Alone, 57 days old |
| --- | --- | --- | --- |
| Signatures | 16 | 12 | 9 |
| The allocator | 11 | 8 | 9 |
| Loading mailboxes | 5 | | 8 |
| Reading facts into frames | 7 | 6 | 8 |
| Encrypting and sending | 7 | 11 | 8 |
| Saving mailboxes | 5 | 4 | 7 |
| Commits and syncs | 10 | 10 | 8 |
| The handshake | 2 | 2 | 5 |

No other function has 3%. On four cells a guardian took 21 to 22 ms, when it took 13 to 17 on one.

## What each change gains by itself

Each is too small to time apart there. So these are counts, and shares of one profile of `--bench life` before and one after.

| Change | Before | After |
| --- | --- | --- |
| **A link is woken once, with no lock held.** A commit had woken a guardian's link for each ward, under that stake's lock. On one core the link then ran, waited for the lock and slept, 30 times. | 83 calls of `futex` and 39 of `epoll_wait` for a guardian, under `strace`. Settling took 3.1%. | 33 and 24, and 1.4% |
| **Statements are sent as they are stored,** as runs are. The sender no longer finds a row that passes its checksum and cannot be decoded. | An answer's first page took 3.1%, and 2.7% of a day. | 1.2% and 1.7% |
| **A head keeps 16 bytes of each key beside its place,** and not 8. All statements agree in the first 8. It costs 8 bytes a row. | Searching took 2.0%, and 1.5% of a day. | 1.4% and 1.1% |

All together, with the first trial of the next table still in. Two worlds of 57 to 97 days changed places in each run.

| CPU ms | Before | After |
| --- | --- | --- |
| Alone: a person's day | 32.3, 32.6, 28.6, 32.5 | 30.6, 30.7, 27.9, 32.1 |
| Alone: a returning guardian | 25.5, 24.0, 28.2, 27.9 | 21.3, 22.2, 30.4, 23.8 |
| One cell: a returning guardian | 17.1, 15.5 | 16.8, 15.7 |
| One cell: a save | 0.79 | 0.80 |

## What was not worth it

[The patch](a-flat-profile.patch) has the first two.

| Trial | Result |
| --- | --- |
| A commit with no facts does not look for rows to seal | That 1.1% went, but commits took no less of the profile. The next step probably meets the same cold keys. |
| A twin with a nearly full cache unloads a mailbox as soon as it has taken an offer | 16.8 and 15.5 ms against 16.8 and 15.7. With the files evicted, 25.5 and 24.9 against 23.2 and 22.0. |
| mimalloc 2 on a cell | 14.5, 15.4 and 15.4 ms against 14.7, 14.7 and 14.6 |
| jemalloc | 15.7, 15.6 and 15.8 against the same |
| glibc with no fast bins and no trimming | 14.0, 13.0 and 13.2 against 14.2, 12.9 and 13.1 |

`fleet sites` clears its relays' environment, so a first trial with `LD_PRELOAD` compared the program with itself. These were linked in with `patchelf --add-needed`.

## Huge pages

Other allocators gain nothing, so the allocator's share is probably the first touch of cold memory. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x4000000` puts the heap on huge pages.
It needs glibc 2.35, and matters where `/sys/kernel/mm/transparent_hugepage/enabled` says `madvise`. The padding makes glibc ask for each thread's whole heap at once.

| CPU ms | Without | With |
| --- | --- | --- |
| One cell: a returning guardian | 14.2, 12.9, 13.1, 14.0, 13.3 | 13.5, 11.7, 12.1, 13.4, 11.9 |
| Four cells | 22.1, 21.3 | 21.5, 20.5 |
| Alone, old mailboxes | 26.1, 22.9 | 24.5, 22.3 |
| One cell: a save | 0.80 | 0.83 |
| The relays' peak memory in that run, MiB | 214 to 363 | 228 to 415 |

It is off in [the unit](../packaging/kinfold-relay.service). With that padding glibc gives next to nothing back, and no run of days has shown where the memory ends.

## What is left

Halving a lone relay's figure needs less work, and not faster work: a guardian's 30 heads are 1.7 MB beside its 2.2 MB of facts, and it makes 300 reads and four syncs.
Profile-guided builds are the only untaken step that reaches all of a flat profile. They were not tried again.
