# Where a fact's CPU goes

**Decision:** small commits overwrite a fixed file and reach SQLite in batches, confirmations ride
on later frames, and releases are built whole. A fact costs 16 to 20% less CPU with one core for
each process, and the main benchmark gains 12%. **The aim was half the cost, and it was missed.**

## The problem

The peak cost 8.9 cores against a target of 8. With everyone online, a save's p99 was 3.4 times its
4-sync floor, and 5.1 times when routed, against a target of 3.

The workload below is `scenarios/machines/steady.toml` with `identities = 30`, `speed = 1400`,
`window_s = 1.5` and a second phase of 30 s, which is the one quoted. `tools/local_fleet.sh` ran it on
9 hosts and 3 relays, each pinned to a core. That is 254 saves and 53 wakes a second. The machine was
busy, so versions ran side by side.

## What one wake did

One host under `strace` for 8 s: 44 wakes with about 5 saves each. The second column is at `0329d5f`.

| In one wake | 0.1.0 | After | The least that the rules need |
| --- | --- | --- | --- |
| Vault writes, of two syncs each | 8.3 | 8.5 | One for each save, receipt and new view: the same |
| Commits of the store | about 10 | about 10 | One for each vault write |
| Of those, commits that lengthen a file | about 10 | 0.3 | None |
| Moves of SQLite's log | 0.4 | 0.07 | None |
| Reads of a page | 118 | 50 | |
| `futex` calls (0.1.0 was not pinned) | 198 | 54 | |
| Writes to a socket, and reads | 24, 40 | 25, 27 | |

So the first guess, that phones sync when nothing binds them, was wrong. Nearly every sync is one
that R13 or R15 asks for. They could only be made cheaper.

| Share of all CPU, hosts and relays | 0.1.0 | After |
| --- | --- | --- |
| The store's commits, and moves of its log | 13% | 6% |
| The vault's writes | 9% | 9% |
| Checking Ed25519 signatures | 11% | 11% |
| Switching threads, also for syncs | 13% | 13% |
| TLS handshakes | 5% | 5% |
| Writing to sockets | 6% | 6% |
| The allocator | 4% | 5% |
| Opening a phone | 2% | 2% |

## Options

| Option | Result |
| --- | --- |
| **Small commits in a file that is only overwritten** (`825aa07`), **a thread that parks** (`97620ae`) and **late confirmations** (`0329d5f`) | 3.98 ms a fact before and 3.52 after. They were timed only together, and the profile gives most of it to the first. |
| **Ed25519's AVX-512 code** (`ac1b9e9`) | 3.72 to 3.60 ms. It does nothing for phones. |
| **Whole-program optimisation** (`ac1b9e9`) | With the last row, 3.72 to 3.50 ms, and 3.75 to 3.40. The slower builds had frame pointers, so this flatters both rows. A release build takes twice as long. |
| mimalloc | 3.40 to 3.62 ms. Not kept. |
| `SCHED_BATCH`, so that a woken thread does not push its waker aside | 4.08 to 3.91 ms, before threads parked. Not kept: it is the operator's to set. |
| One network thread in each process of `fleet bench` | 207 facts per CPU second, against 197 with two and 193 with 32. Not kept: most of that is the harness's, and a relay needs more for a storm's handshakes. |
| The store's changes inside the vault's write | Not built. It would save one sync in three, about 5%. But the store could no longer tell that a vault is stale, and a platform's vault would have to hold rows. |
| One rename of the vault for each wake, with the file's change time as the proof in between | Not built. It would save about 3%, and a `chown` after a crash would cost a phone its seats. |
| Sockets on the node's thread | Not built. It would save two switches for each frame. But a fetch could no longer decrypt while it stores, and a slow sync would stop the pings. |
| Taking a wake's statements from one mailbox only | Not built. It would save about 3%, and a phone must not count as having fetched (R15) on the word of the mailbox that it skipped. |

All together, at `ac1b9e9` against 0.1.0, in three runs: 4.20 to 3.53 ms, 4.53 to 3.63, and 3.52 to
2.94. The same number of saves was on time in each pair, 99.6 to 99.7%. On an idle 32-core machine
`fleet bench` gained less, and its relays only 4%. Its on-time share was 98.56 to 98.81%, against
98.53 to 98.84%. Waking an idle core probably costs more there than the work that was saved.

Late confirmations gain only when a phone's frames are under 2 s apart. That is true in these runs
and for an import, but not for one note a minute.

## The recent commits

A save changed four to six of SQLite's pages, for about 2 KB of rows. Appending them to the log made
each sync write the file's metadata too, and the log was moved after every second or third wake.

`store-recent` is 64 KiB, written once with zeros. A commit of up to 32 KiB overwrites the next part
of it with its rows, and a map in memory lies over the database for reads. When the file is full, or
a commit is large or deletes a range, SQLite takes all of it in one transaction. A log of fixed
length for SQLite itself was not built, since it would still write and move whole pages.

Records must apply only to the state that they followed. So each of SQLite's commits writes a new
*edition* into the database's header, and each record names it. The first draft counted editions up.
But damage can cut the log by one commit, and the next commit would then get the lost one's number,
and with it records meant for another state. Editions are now drawn at random, and never equal the
one in the file.

## Latency

The p99 of a save is now 2.7 to 2.9 times the 4-sync floor, direct or routed, in each of three runs.
0.1.0 had 2.8 to 4.1 in the runs between them. The margin is small, and the p50's ratio is 2.9 to
3.1. A save still waits for nine syncs in a row, three of them of a folder.

## What went wrong

- The first profile sampled each thread every 2 ms, and so missed most of the hosts, whose threads
  last one wake. It gave relays half of all CPU, where they have 30%.
- Keeping small commits out of the database made the test of a damaged page pass without its fix.
  It now fails unless some page is first read on going online.

## Against the baseline, at the end

`fleet bench` on an idle machine, three alternating runs: `baseline` 98.9 to 100.3 acknowledged facts per
CPU second, and `1a6c0ad` 123.5 to 126.5. That is 25% more, of which 0.1.0 had about 10.

## A thousand nearly idle processes

On 1,000 machines the peak took 9.3 cores, against 4.3 on 100. With windows of five minutes, waking from
sleep was over a third of all CPU: timers stayed armed after their answer had come, and a relay woke for each
confirmation (`f4efa8d`). With [fewer frames and syncs](hearsay.md), a signature check that does not decode
R (`d5258cc`) and a smaller SQLite (`0607c32`), `thousand.toml` (as of `d14662b`) went from 5.85 cores to 4.95, one run each.

That ratio would put the 1,000 machines at 7.9 cores, which is a guess and has no margin. One machine does
not repeat their cost: 0.2.0 needs 4.3 ms a fact here, in a steady state, and needed 6.7 there. The profile
is flat: no function of Kinfold's has 1% of the processes' time.
