# A returning guardian in the relay's own process

**Decision:** a link's own thread serves whatever the kernel has cached, small records share one write, and a backlog's mailboxes leave a full cache at once.
**Both aims are missed:** half of a bare TLS server's guardians on one core, and 6.5 times as many on eight. `docs/figures.md` of 0.9.0 has the result.

## The roofline

The guardian of `cargo bench --bench relay` takes 1.7 MB from 30 mailboxes and gives 30 receipts. These are shares of one profile on a busy machine, on which
the bare server took 0.9 to 1.0 ms.

| What no design avoids | CPU ms |
| --- | --- |
| The bare server's work: a handshake, the cipher and the socket | 0.95 |
| 30 signatures, each under a key that has to be decoded first | 0.87 |
| Copying 2 MB out of the kernel's cache, and its checksum | 0.5 |
| A share of one sync | 0.1 |
| **Sum** | **2.4** |

So the limit is about 0.4 of the bare server, with no protocol logic at all. The relay took 5.9 ms there. The same TLS work took it 1.35 ms, probably because all else
empties the CPU's caches. The allocator took 0.7 ms, of which no caller had a tenth. The rest was loading, comparing, saving and dropping mailboxes, where no function took 2%.

## What each change gains by itself

One build had a switch for each change. Its variants ran on the same core in turns of 25 guardians, with a cache too small for any mailbox to be found again.
Two copies of one variant differed by up to 3%. `-- cores` runs such a storm alone, for a profile.

| Change | CPU ms without, with | Kept |
| --- | --- | --- |
| **Work on the link's own thread.** It lets the other links go first, and then reads with `RWF_NOWAIT`. Only a read that would wait moves to another thread. | 5.66, 5.17. On another machine 2 to 5% less. | Yes. The largest memory fell from 126 to 81 MiB. |
| **A backlog's mailboxes leave a cache that is three quarters full** as their link ends. They are freed while the CPU still has them, and push nobody else out. | 5.87, 5.17 | Yes |
| **Small records wait in memory for the sync,** and share one write. Saving then makes no system call, which the first change needs. | 5.54, 5.17 | Yes |
| Stepping over held bodies without the decoder | 3.2% of the profile, 1.4% | Yes. 0.7.0 did not look at them, so this was part of the loss against it. |
| Measuring a leaf before building it, sizing buffers once, and changing the index in place | 5.35, 5.22 | Yes |
| Eight bytes of each key beside its place in the head | 3.5% of the profile in comparing, 2.3% | Yes |
| Asking a cold disk for all layers, and eight leaves ahead | 12.4, 12.0 in a cold storm on eight cores, and 247 to 264 guardians a second | Yes |
| A service's cached leaves are sent without a copy | Not measured | Yes |
| [Checking eight signatures at once](eight-signatures.patch) | 5.68, 5.17 | No: see below |
| [Sending each frame as soon as it is full](early-frames.patch) | 5.19, 5.17, and nothing in eight more pairs | No |
| One spare buffer for each thread's leaves | 5.85, 6.06 | No |
| 256 KiB of room in TLS, for one write to each frame | 5.17, 5.13 | No |
| mimalloc 2 | 5.22, 4.95, and in an earlier trial 6.18, 6.61 | No |
| [12 ms between a folder's syncs](sync-pace-and-small-leaves.patch) | 4.74, 4.61 | No. Every save in a storm would wait for it. |
| Leaves of 8 KiB whenever a head is rewritten anyway, in the same patch | 4.74, 4.38 | No: see below |

The rows that end in 5.17 are one trial, which also had the eight signatures. With none of its five changes a guardian took 7.07 ms.

## What it costs

- **More syncs.** Work ends in an even stream and not in bunches, so eight cores make 0.4 to 0.5 syncs for each guardian in place of 0.17. There the first change alone loses 4 to 7%.
- **A killed relay loses what it has not synced,** as it always did at a power loss. It has confirmed none of that.
- **A link's thread can meet a disk that hangs.** It writes a record of over 48 KiB itself, and any record on a full disk or behind 4 MiB of others. It may also want the lock of a thread that is writing.
- **A crowd's dials came first.** They had been one thread's work beside eight that served. So while most guardians are turned away unseen, backlogs go to other threads as before.

These are `-- overload` on one core that serves about 150 a second, with both ways side by side:

| Guardians coming | Way | Caught up, a second | A save's p50 / p99, ms |
| --- | --- | --- | --- |
| 300 | Other threads | 164, 144 | 265 / 478, 338 / 601 |
| | The link's thread | 163, 142 | 42 / 83, 49 / 106 |
| 1,200 | Other threads | 140, 121, 145 | 205 / 775, 313 / 866, 275 / 724 |
| | Always the link's thread | 119, 103 | 63 / 1,747, 114 / 1,279 |
| | As it is now, beside the third run | 132 | 65 / 184 |

## All together

`-- 25` ran three times in turns, before and after, on a slow virtual machine that did nothing else. At that size the cache holds every mailbox, so one of the changes does nothing.

| | Before | After |
| --- | --- | --- |
| CPU ms on one core | 13.6, 11.1, 10.3 | 8.4, 10.8, 8.4 |
| The bare server's | 2.3, 2.4, 2.7 | 1.8, 2.5, 2.0 |
| On eight cores | 14.8, 14.6, 14.3 | 13.0, 12.3, 13.2 |
| On eight cores, cold | 21.5, 23.6, 24.2 | 22.4, 22.7, 23.2 |
| Eight cores' guardians against one's | 5.9, 5.0, 4.7 | 4.1, 5.9, 4.1 |

So the loss against 0.7.0 is made up, and the two ratios have hardly moved. A save with five receipts, each synced apart, writes 4.2 to 5.0 KB where 0.7.0 wrote 3.6.
That was so before these changes, and has [two causes](what-got-worse.md#a-relays-writes-for-a-save).

## Eight signatures at once

The usual batch check accepts some signatures that a phone refuses. The patch instead works out each one's own equation in one element of an AVX-512 vector. That takes 6 µs
for each, where ed25519-dalek's AVX-512 code takes 22. It agreed with `verify_strict` on 6,900 honest, flipped and small-order cases.

It is left out because it is a second, unaudited implementation of Ed25519. The crate ed25519-simd 0.1 does the same, but only in a program that is built for such CPUs alone.
A library that chooses at run time would gain a returning guardian 9%.

## Wrong guesses

- **That copies and decoding of facts mattered.** Rows already go onto the wire as they are stored. Copying them into frames is 1% of the profile.
- **That smaller leaves gain 8%.** The benchmark's 12 uploads happen to end in a rewrite, which left no facts in any head. With 1 to 30 uploads of uneven sizes the gain was 3%,
  and in the depot's benchmark a cold guardian needed 360 reads in place of 180.
- **That a lock holds eight cores back.** One profile showed none. A guardian just takes about 1.4 times the CPU when eight virtual cores and the load's own are busy.
- **That idle threads are much of a relay's cost in `fleet bench`.** With one thread in place of 32, relays took 9% less CPU, which is 3% of that benchmark's.
