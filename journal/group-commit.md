# One thread a node, and what overload does to it

## Problem

A node blocks on its syncs, and nothing may be shown or sent before them (R13). With everyone online,
a save should be acknowledged within 3 times the syncs and round trips that it cannot avoid. Offered
10 times what it can take, a node should keep 80% of its throughput in bounded memory.

## Design

Each open phone or relay has one thread. It takes all waiting calls and frames, for 20 ms at most,
flushes once, and then answers. There is no timer to wait for a batch: an idle node flushes at once,
and a busy one batches whatever came during the last flush. tokio's blocking pool was not tried,
because its 512 threads would cap the phones in one process.

The app is answered `busy` past 1,024 waiting calls. Peers are slowed by not reading their sockets,
and were at first answered `busy` only when the node ran out of links or transfers. That did not hold
in a storm: see [overload.md](overload.md).

All figures are from a shared 32-core EPYC virtual machine with a load average of 70 or more, so
single timings swing by a factor of 2. Only what was measured side by side is worth comparing.

## Save to acknowledged

`cargo bench -p kinfold --bench network -- latency` alternates real saves with two floors, which make
only the syncs and TCP hops. The strict floor has 4 syncs in a row: data and vault, on the origin
and then on the guardians. The full one has the 9 that the rules ask for. Milliseconds, p50 / p99:

| Relays | Save | 4-sync floor | Ratio | 9-sync floor | Ratio |
| --- | --- | --- | --- | --- | --- |
| 2 | 27.3 / 65.8 | 7.3 / 26.0 | 3.7 / 2.5 | 18.4 / 46.0 | 1.5 / 1.4 |
| 5, routed | 26.6 / 64.3 | 7.6 / 22.7 | 3.5 / 2.8 | 19.5 / 44.0 | 1.4 / 1.5 |
| 0 | 28.1 / 63.7 | 7.8 / 26.0 | 3.6 / 2.5 | 23.8 / 44.9 | 1.2 / 1.4 |

The first guess was that 4 syncs were all. But each write of the vault takes two (R15), and showing
an acknowledgement is showing a view, which the vault must remember first. On a quiet disk the p99
ratio to the strict floor was indeed above 3, until [cost-of-a-fact.md](cost-of-a-fact.md).

Waiters were first checked after the flush that stored the third receipt, which cost a second flush.
They are now checked before it. The gain was too small to see in this noise. Not built: putting off
the commit of a receipt that settles nothing. It would save one or two commits on each phone, mostly
off the critical path, and would end the simple rule that a flush makes everything durable.

## Overload

`cargo bench -p kinfold --bench network -- overload` brings 200 owners online at a fixed rate, each
with 3,000 facts of 256 B. The receiver is a process of its own under `RLIMIT_DATA`. Medians of three
runs, in thousands of facts a second, with the highest peak of resident memory:

| Offered | Relay, capped at 256 MiB | Guardian, capped at 64 MiB |
| --- | --- | --- |
| 1 times its best | 254 (104 MiB) | 118 (25 MiB) |
| 2 times | 268 (123 MiB) | 126 (31 MiB) |
| 10 times | 278 (143 MiB) | 124 (36 MiB) |
| 10 times, `transfers_max` 16 | 284 (101 MiB), 185 `busy` | 121 (26 MiB), 350 `busy` |
| All at once | 257 (161 MiB) | 126 (35 MiB) |

Single trials fell as low as 61% of their run's best, at 2 times as well as at 10, while the
receiver's CPU time for the same facts stayed within a quarter. All facts were acknowledged, and every
guardian still held them after `kill -9`.

With the default limits, 200 peers never draw a `busy`: they are only slowed. With 16 transfers the
relay at first kept 55% and 71% in two runs. It finished its 16 and sat idle until the others'
jittered retries came. A receiver now remembers whom it turned away, and pulls from them as soon as
it has room.

An app that offers 15,000, 58,000 and 245,000 puts of 4 KiB a second gets 10,900, 11,100 and 12,200
saved, and `busy` for the rest. Exactly the saved ones are there after a kill.
