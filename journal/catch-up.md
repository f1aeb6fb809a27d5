# Catch-up: do each byte's work once

## Problem

A phone must take in 100,000 facts of 256 bytes at 30 times Hypercore's pace. `cargo bench -p kinfold
--bench history` times it from its dial until the facts are verified and synced, over TLS on loopback.
A guardian has then sent its receipt. A device has decrypted and indexed every fact, under names in no
order, and read one. Afterwards the benchmark reads every key back. Hypercore 11.39, in
`benches/hypercore`, neither syncs nor indexes. Release 0.1.0 had a guardian at the target and a device
at 13 times.

All figures are from 32-core AMD EPYC virtual machines with ext4. Steps were judged on a busy one, by
running both versions in turn and by `perf`, so only the figures within a row compare.

## The first round, up to 0.1.0

| What the profile showed | Change | Effect |
| --- | --- | --- |
| A device put each fact in its index on arrival, at a page read and a page write each. | It indexed 16,384 facts at a time, sorted by key. | Device CPU from 1.9 to 1.2 s |
| The `poly1305` crate's AVX2 intrinsics were function calls, not inlined. | ring's ChaCha20-Poly1305, which TLS needs anyway. It does not wipe its copy of the key on the stack. | 2.4 to 0.39 microseconds for 290 bytes |
| A guardian signed a receipt and wrote its vault for every window: 114 of its 206 syncs. | While a pull has more of a lane to bring, that lane's receipt waits up to 250 ms. | 16 such syncs |
| The store moved its log nine times, with four syncs and a truncation each. | A log of a few large commits may grow to 16 MiB (now 14). | With the row above, a guardian's time from 1.25 to 0.68 s |

Overwriting the log in place, instead of truncating it, gained nothing that could be measured.

## The second round

| What the profile showed | Change | Milliseconds, before and after |
| --- | --- | --- |
| Each page of a run was written to the log, read twice and written again. A device made a lookup and an insert for each key. | Large values go once to a file of their own (below), and the index is [packed](index-pages.md). | Guardian 248 to 187, device 623 to 297 |
| That made two syncs for each of about 125 commits, and the node stood still in each. | Facts that a pull has more to add to wait like [hearsay](hearsay.md), for 250 ms at most. | Guardian 348 to 186, device 472 to 305, on a busy disk |
| A device waited for frames, and then read all its runs back. The last sync took 20 ms. | It opens each run as it arrives. Each 4 MiB of large values starts a sync on another thread. | Guardian 177 to 141, device 325 to 262, as means of two pairs |

On an idle machine, in turns with 0.1.0, a guardian went from 332,000 facts a second to 589,000, and a
device from 138,000 to 345,000 (`b09d2a7`). Hypercore's best was 10,700 in the same runs, so that is
55 and 32 times. With hot keys, counters and long paths (`-- uneven`) a device went from 86,000 to 334,000.

**The device's margin is thin.** On a host that kept its CPUs waiting, `0a30c8e` gave 269,000 beside
Hypercore's 9,900, which is 27 times. Its other two runs there gave 322,000 and 365,000.

Waiting to sync is safe because a fact binds nobody until a receipt, a save or a view names it, and each
of those syncs all that came before. So does a status call, a read, a `Held` event and going offline.

### Large values

A value of 32 KiB or more goes into a gap of `store-bulk`, and its row holds the place and a checksum.
That file is synced before the commit, and freed room becomes a gap only with the commit, so a crash
can leave stray bytes only in gaps. A read is one call, where it was one for each 4 KiB.

The price is a second sync in a commit with such a value, and a table of gaps. Small saves pay neither.
A rollback journal also writes new pages once, but it [doubles every commit](store-engine.md).

### Not done

- **BLAKE3 is 45 ms of each phone's time**, as six compressions a fact, one after another. Hashing
  16 bodies side by side should save about 25. The crate offers that only through an interface that it
  hides and may change, and a hash of our own is not worth a tenth.
- **More threads in the node.** The core has none, which is what lets the simulator run it.

### Wrong guesses

- The log's second write looked like the guardian's main cost. Without it, the syncs were.
- Sorted runs looked necessary for the index. They are only the way in: see [index-pages.md](index-pages.md).
