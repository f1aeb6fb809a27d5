# Pushes that make saves prompt

**Decision:** a relay pushes the fewest phones that a save or an agreement needs. Each phone's two pushes an hour are
turns that go round the relays, so relays need not talk. The figures are in
[docs/figures.md](../docs/figures.md#saves-with-pushes).

## One budget, several relays

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| Two fixed slots an hour for each phone | An agreement would wait for a slot at every step, even when the phone has had no push all day. |
| Each relay gets a fixed share | With eight relays, each could push a phone once in four hours. |
| The phone tells each relay what is left | A phone that no push reaches tells nobody, and that is the one that is pushed most. |
| One home relay for each phone | It holds only some of the journals that the phone guards, and when it is down nobody pushes. |
| The push service drops the excess | It would drop agreements as readily as saves, and every app would have to build it. |
| **Turns that go round the relays** | A relay can use its turn only for journals that it holds, so saves wait longer with more than two relays. |

## What the runs changed

- **Three in an hour.** The first simulation had phones with three pushes in 60 minutes, from rounding at the edge of
  the period. A relay now waits 5 seconds longer than the period.
- **Waves.** At first a guardian rested for a fixed 25 minutes after a wake. Guardians that were woken together then
  stayed together. Now a phone that has to wait is pushed on a half-hourly beat that follows from its key.

| Pushes in 10 minutes: 200 identities, both relays down for 4.8 hours | The peaks after the outage | Online saves, p50 / p99, at 70% without an outage |
| --- | --- | --- |
| A fixed rest | 314 to 362 | 24.8 min / 1.9 h |
| A beat for the rest only | 306 to 378 | |
| A beat for the rest and for a turn | 156 to 172, then 30 to 80 | 26.5 min / 2.0 h |

The last column is from `scenarios/pushes.toml`, with 1,000 identities.

## The HTTP client

`ureq` posts the batches. Its default TLS features brought in a second cryptography library, so it is given the `ring`
provider that the relay already has.

## What is not shown

The hostile simulator has no pushes. No real push service was used: the real runs post to one on the loopback interface.
