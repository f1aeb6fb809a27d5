# Dialling each relay, or gateways

**Decision:** a phone dials each relay that it needs, and a link is one connection. Gateways are gone.

## The problem

A relay of 0.5.0 used one core, so the storm needed 100 relays, and a guardian of 30 journals had 45 of them to
reach. [Gateways](routing.md) carried those links over two connections. They brought trunks, and then echoes,
[gathering](gathering.md), a gate and [bypasses](urgent-frames.md) to keep the trunks from drowning. All of that ran
in tokio, where the simulator never saw it. Once a relay uses every core, the same load needs 2 to 8 relays.

## Both, measured

0.5.0 had both ways. This is its `network -- wake` benchmark with other counts of relays: a guardian of 30 journals
opens, wakes with nothing new and closes, 200 times. It ran once, in a network namespace of its own, on a busy
32-core virtual machine, so trust the counts more than the times. Packets are TCP segments in both directions, the
trunks' included.

| Relays | Way | Connections | Phone's bytes | Packets | Relays' CPU | All CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | Either | 2 | 4,400 | 29 | 2.7 ms | 8.8 ms |
| 4 | Gateways | 2 | 4,396 | 36 | 2.3 ms | 7.7 ms |
| 4 | **Dial each** | 4 | 6,160 | 59 | 2.9 ms | 9.1 ms |
| 8 | Gateways | 2 | 4,476 | 53 | 2.7 ms | 7.4 ms |
| 8 | **Dial each** | 8 | 9,658 | 120 | 4.4 ms | 11.8 ms |
| 24 | Gateways | 2 | 4,783 | 119 | 6.0 ms | 11.3 ms |
| 24 | **Dial each** | 24 | 23,747 | 366 | 13.1 ms | 28.7 ms |

Each took one round trip after TLS, except the last row, which took 1.25.

## Why the loser was chosen

Gateways are cheaper from the third relay on, and at 24 relays dialling costs five times the bytes and twice the
relays' CPU. But with 2 relays the two are the same, and with 4 the price is 1.8 KB and 0.6 ms for a guardian's wake.
An owner who guards nobody dials two relays whatever their number. For that price:

- No relay speaks for a phone or reads another relay's frames, and relays need not reach each other.
- All that decides who waits is in the core, where the simulator runs it.
- A dead relay takes down only its own links, and the phone can say which relay failed and why.
- `net/` went from 3066 lines to 1943, without `tests.rs`. The second figure includes racing a name's addresses, bounds for each
  address and PROXY headers, which the first lacks.

## What it gives up

An operator with dozens of small relays now pays in handshakes: 794 bytes and about 15 packets for each relay that
a wake meets. If the relays ever have to number over 20, an inbox for each phone is a better cure than gateways,
because it makes a wake one link.
