# Gathering: fewer packets while the relays are behind

This design was replaced in 0.6.0: see [wire-3.md](wire-3.md).

**Decision:** a relay whose echoes wait spaces the writes of its connections by four times that wait, up
to a second, and asks its phones to do the same. Prompt relays write at once.
**It passes a model of the storm. It has not run on many machines.**

## The problem

On 1,000 machines, 7.8% of returning guardians caught up within 30 s, where all had on 100 at the same pace
for each relay ([scale-runs.md](scale-runs.md)). The cause was a guess, so packets were counted first, with each
relay in a network namespace of its own. In a calm storm of 0.2.0:

| Relays | Packets at relays, for each guardian |
| --- | --- |
| 10 | 452 |
| 100 | 1,852, or about 1,350 without the trunks' set-up |

At 6.75 guardians a second, that is 9,100 packets a second for each relay. Those machines spent about 100 µs
on a packet, so the storm took all of a core before any work was done. The bytes are the same in both rows.
With 99 trunks, each carries three links a second, and no two frames share a packet.

## A model that fits one machine

The full storm needs over 50 cores. What matters is the guardians for each relay, the links for each trunk,
and the share of a relay's time that packets take. `fan-out.toml` (as of `d14662b`) keeps all three with 33 relays, 10 journals
a guardian and packets at three times the price, which `tc` charges without using a core.

The model is kinder than the machines were: 0.2.0 has 93% at their price, not 7.8%. It has the gate, which
that run lacked, and the storm lasts 48 s, not 200. A relay's own CPU is not charged either. So the run at
520 µs is the fairer one. The results are in 0.5.0's `docs/figures.md`.

| Packets at relays, for each guardian | 360 µs | 520 µs | 750 µs |
| --- | --- | --- | --- |
| 0.2.0 | 538 | 483, with a quarter unfinished | |
| With gathering | 405 | 302 | 275 |

It breaks at about twice the machines' price for a packet, where gathering is at its cap and the gate holds phones.

## Options

The tuning runs were on a busy machine, some with disks in memory, so only their order counts.

| Option | Result |
| --- | --- |
| Gather on trunks only | Not measured alone. Most packets are on the phones' side, so a gateway has to ask its phones. |
| A fixed delay | Not built. It would slow every save, for a storm that is rare. |
| **Four times the echo's wait, up to 1 s** (`465fbab`) | 100% at 360 µs, and 98 to 99% at 520 µs. |
| The same up to 500 ms | 83% at 520 µs. |
| Answer in step with the peer's writes | No gain. Dropped. |
| **Compare with the second mailbox in the receipt's frame** (`75c3c8a`) | One frame less on each second link. |
| An inbox for each guardian, filled ahead of time | Not built. A wake would need one link, but relays would store and pass on each fact for five guardians, not twice. |
| Fewer, larger relays | Still the best choice for an operator, and needs no code. |

## What went wrong

- The first rig slowed 100 relays down in time, with a ninth of the pace and nine times the price. That
  changes how many frames meet on a trunk, which is the very thing to be measured.
- The request to gather is a record, and a phone at the gate answered it. Speaking lets a phone in, so the gate
  let everyone through. A phone is now told only once it is in.
- An echo's time past 100 ms counted as waiting, so relays on two continents gathered all the time. A review
  found it. The bound is now 350 ms (`b036db1`), and each relay's quickest echo counts if that is less.
- Confirmations were gathered too, so a large copy moved one window for every few seconds. The answer
  to each 256 KiB now leaves at once (`85cf137`), at no cost in the model: 304 packets before, and 302 after.
- Votes are still gathered, since a gateway does not read frames. While relays are behind, each hop of an
  agreement can wait a second more.
