# Facts are stored and signed in runs

## Problem

A phone that was away must take in days of small facts within a wake. A signature check costs about
a hundred times the hashing of a 256-byte fact, and a row costs an index entry, a lookup and a page.

## Options

A *run* is up to 512 consecutive facts ([1,024 at first](long-history.md#peak-memory)), or 128 KiB, in one
row under the signature of the last.
Setting `RUN_FACTS_FULL` to 1 in `limits.rs` gives a row and a signature for each fact, with nothing
else changed. Both at commit `e6ae184`, with `cargo bench -p kinfold --bench history`: a guardian
fetches 100,000 facts of 256 bytes from a relay. CPU is that of the guardian's node thread under
`perf`, the median of five, on a shared AMD EPYC virtual machine that was overloaded at the time.

| | Facts a second | CPU in all | Signatures | Everything else | Bytes on the wire for each fact |
| --- | --- | --- | --- | --- | --- |
| A row and a signature for each fact | 8,400 | 8.9 s | 7.5 s | 1.4 s | 422 |
| **Runs** | **91,000** | **0.38 s** | 0.03 s | 0.35 s | 315 |

The two halves were not built apart, but the profile splits them. One signature for each batch with
a row for each fact would cost about 1.4 s, and packed rows with every fact signed about 7.9 s. So
the signature matters most, and packing is still worth a factor of four once that is gone. The relay
checks what it stores, and gains as much: 15.1 s of CPU against 1.1 s.

## Choice

Runs. The hash chain makes the last signature vouch for all before it, so nothing is checked less.

People save one fact at a time, which gives runs of one at the origin. That does not spoil it: a
sender joins neighbouring runs under the last signature. After 20,000 single saves (`-- single-saves`)
guardians still received 315 bytes for each fact, at 185,000 facts a second.

The price is that reading one small value loads its whole run, up to 128 KiB, and that a damaged
page costs the whole run.
