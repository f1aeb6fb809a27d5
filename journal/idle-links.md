# What an idle link costs, and how many a relay takes

## Problem

20 million people keep about 830,000 links open. With a site away, 12 relays in 6 cells share them, so each has 69,000.
The defaults allowed 16,384. The targets for an idle link's heap were 12 KB for a device and 35 KB for a guardian of 30 journals.

## Method

`cargo test --workspace --bench relay -- crowd 900` holds 900 devices, and then 90 guardians, after one call each. It takes what glibc has handed out
to the relay, and subtracts the same once the links have ended. So a mailbox's entry in the cache counts, but not its rows, and nor does the kernel's socket.
Each figure is the range of three runs of a development build. To find the causes, a trial allocator counted live allocations by their size.

| | Before | After | Target |
| --- | --- | --- | --- |
| A device on a lone relay, KB | 16.3 to 16.8 | 13.9 to 14.6 | 12, **missed** |
| A guardian | 55.6 to 57.9 | 34.1 to 35.4 | 35, just about met |
| A device on a relay of a cell, with one leg to that relay | 22.6 to 23.3 | 18.5 to 19.0 | |
| A guardian there | 59.8 to 65.1 | 41.8 to 42.4 | |
| A full cache's heap, against `cache_bytes` | 1.55 to 1.56 | 1.06 to 1.08 | 1 |

An earlier trial gave 19 and 70 KB for 0.9.0. It took the growth of the heap as the links came, which includes what the store keeps of their calls.

## What each change gains

These are bytes from the count by size, on a lone relay. They were not built one at a time.

| Change | A device | A guardian |
| --- | --- | --- |
| A mailbox has room for only the listeners that it has, at 192 bytes each, and not for four. | 576 | 17,280 |
| An idle visit frees its empty queues and trees (`shed.rs`). A tree that has been emptied keeps a root for eleven. | 1,460 | 4,100 |
| A connection frees its empty queue. | 96 | 96 |

In a cell, a front also boxes its legs, and pipes and tallies free their empty queues. That was not counted apart.
The price is a few small allocations for each frame that follows a rest. That was not timed.

`cache_bytes` had left out the decoded journal, its roster and the mailbox itself. The same setting now holds about 30% fewer young mailboxes.

## What is left

Of a device's 14 KB, rustls has about 8: a buffer of 4,096 bytes that it allocates before each read, the connection, two expanded keys and the key schedule.
Only its unbuffered interface would free that buffer, and would reach the target. That means writing our own stream in place of `tokio-rustls`, which was not tried.
The visit has 1.3 KB, its task about 2, and the trees of its channels and short names 0.9. A guardian's further journals take about 700 bytes each.

## The bounds

| Bound | Needed for 69,000 phones | Was | Is |
| --- | --- | --- | --- |
| `connections_max` | 69,000, and a third more, since phones pick relays at random and the alert is at 90% | 16,384 | **100,000** |
| `LimitNOFILE` | 118,000 for that | 262,144 | The same |
| `links_max`, which in a cell counts legs | 277,000 if each phone has its own journal and five wards', which lie in 4 of the 6 cells. At most 415,000. | 200,000 | **500,000** |
| `channels_max` | 415,000 for those phones | 1,000,000 | The same |
| `MemoryMax` of a lone relay | The earlier 4 GiB, and about 3 for 100,000 phones with their sockets (an estimate) | 4 GiB | **8 GiB** |
| `address_connections_max` | A carrier's address spreads its phones over all relays. | 1,024 | The same |

A cell's relay may use 90% of its machine. Trunks have no bound on legs, and look only at those with news.
If every phone were a guardian of 30, they would need 2.1 million channels, and idle links would be closed to make room.

**No relay has been run with 69,000 links.** The machine allowed a process 20,000 open files. A test checks the packaged settings against these numbers.
