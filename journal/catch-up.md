# Catch-up, and a guardian with a long history

All figures are from a shared 32-core AMD EPYC virtual machine with ext4, which other work kept at a
load of 50 to 200. Wall times moved by a factor of two between runs, so changes were judged by CPU
under `perf`, by counts of syncs, and by running both versions in turn.

## Catch-up of 100,000 facts of 256 bytes

The target is 30 times Hypercore. `cargo bench -p kinfold --bench history` times a phone from its
dial until the facts are verified and synced, over TLS on loopback. A guardian has then sent its
receipt. A device has decrypted and indexed every fact, under names in no order, and read one.
`npm ci && npm run bench` in `benches/hypercore`, with Node 24, times Hypercore 11.39, which neither
syncs nor indexes. At commit `27cd176`, ours ran before and after Hypercore, all at `nice -n -10`:

| | Facts a second, load about 110 | Times Hypercore's best | At a load of about 60 | Times Hypercore's best |
| --- | --- | --- | --- | --- |
| Hypercore, defaults | 4,800 | | 5,600 | |
| Hypercore, 512 blocks in flight | 6,400 | | 8,700 | |
| Guardian | 181,000 and 140,000 | 28 and 22 | 184,000 and 192,000 | 21 and 22 |
| Device | 86,000 and 73,000 | 13 and 11 | 78,000 and 118,000 | 9 and 14 |

**The target is missed:** a guardian is at about 22 times a tuned Hypercore, and a device at about
12. Against Hypercore's defaults the guardian is at 29 to 38 times. On an idle machine, at `e5edf1b`, a guardian did
274,000 to 331,000 and a device 123,000 to 136,000, beside 8,000 for Hypercore's defaults and 10,400
tuned. So the guardian passes 30 times the defaults and just misses it against the best setting. The
baseline did 239,000 to 296,000 in alternate runs, so the later changes gained little when idle.

| What the profile showed | Change | Effect |
| --- | --- | --- |
| A device put each fact in its index on arrival, and committed with every window. Under a 1 MiB cache that is a page read and a page write for each fact. | It indexes 16,384 facts at a time, sorted by key. A read or a save indexes what waits first. | Device CPU from 1.9 to 1.2 s |
| The `poly1305` crate's AVX2 intrinsics were function calls, not inlined. | ring's ChaCha20-Poly1305, which TLS needs anyway. It does not wipe its copy of the key on the stack. | 2.4 to 0.39 microseconds for 290 bytes |
| A guardian signed a receipt and wrote its vault for every window: 114 of its 206 syncs. | While a pull has more of a lane to bring, that lane's receipt waits up to 250 ms. | 16 such syncs |
| The store moved its log nine times, with four syncs and a truncation each. | A log of a few large commits may grow to 16 MiB. | With the row above, a guardian's time from 1.25 to 0.68 s, in turns |

Overwriting the log in place, instead of truncating it, was tried too. Its gain was lost in the
noise, and it would have cost the seal ([store-damage.md](store-damage.md)), so it was dropped.

What is left: a guardian spends about 0.35 s of CPU, nearly half of it in the kernel because the log
writes each page twice, and a sixth in BLAKE3. A device adds about 0.6 s, mostly a lookup and an
insert in SQLite for each key. Closing that gap needs an index of sorted runs, not a row for each key.

## The replay hazard

`cargo bench -p kinfold --bench history -- guardian 30`, and `130`, at commit `27cd176`. Real owners
write 5 million facts of 64 bytes in 1,000 contexts each, with 1,000 rotations in all. The guardian
is a process of its own and its store reaches 728 MiB. Each cell gives a hundredth of that history,
then all of it. The last four rows are medians of 101 starts, taken in turns.

| | 30 friends | 130 friends |
| --- | --- | --- |
| Peak resident, online while it is written, MiB | 12.6, 12.8 | 12.6, 14.2 (+13%) |
| Peak resident, fetching it all in one wake, MiB | 12.8, 13.4 | 13.4, 14.0 |
| Peak resident, a start and an idle wake, MiB | 10.0, 10.1 | 11.0, 11.5 |
| Start-up, ms | 3.4, 3.4 | 3.7, 4.1 (+10.7%) |
| An idle wake, bytes | 2,200, 2,200 | 6,601, 6,601 |
| An idle wake, ms | 2.5, 3.0 (+18%) | 9.0, 12.8 (+42%) |

Memory stays under 16 MiB throughout. With 30 friends, memory, start-up and bytes are all within the
10% target. With 130, two figures are just outside it; an earlier run gave +19% and +7.6% for them.

The short history has only 10 rotations, so most of its journals have never had one, and lack the
closings that every later epoch keeps. That step, and a deeper tree in the store, are the likely
causes of the slower wake. Neither was isolated.
