# Pushes that make saves prompt

**Decision:** a relay pushes the fewest phones that a save or an agreement needs. Each phone's two pushes an hour are
turns that go round the relays, so relays need not talk. The figures are in
[docs/figures.md](../docs/figures.md#saves-with-pushes). This is the design of 0.6.0. Since then, [the budget has moved into the store](pushes-on-a-service.md).

## One budget, several relays

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| Two fixed slots an hour for each phone | An agreement would wait for a slot at every step, even when the phone has had no push all day. |
| Each relay gets a fixed share | With eight relays, each could push a phone once in four hours. |
| The phone tells each relay what is left | A phone that no push reaches tells nobody, and that is the one that is pushed most. |
| One home relay for each phone | It holds only some of the journals that the phone guards, and when it is down nobody pushes. |
| The push service drops the excess | It would drop agreements as readily as saves, and every app would have to build it. |
| Turns that go round all relays | A relay can use its turn only for journals that it holds. See below. |
| **Turns that go round the relays that the phone uses** | A question carries the relay's place, and a mailbox keeps it in one small row. |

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

## Many relays

The first design was measured with two relays only, and the sizing guide advises sixteen. Nine phones in ten guard nobody, so
two relays know what waits for them, and the other fourteen let their turns lapse. The guardians were not the problem: each
uses nearly every relay, and one wake serves all its journals.

| 200 identities, 70% of pushes: online saves, p50 / p99 | 4 relays | 8 | 16 |
| --- | --- | --- | --- |
| Turns go round all relays | 30 min / 3.2 h | 65 min / 6.7 h | 123 min / 9.9 h |
| Turns go round the phone's own | 25 min / 1.9 h | 28 min / 2.0 h | 30 min / 2.7 h |

With two relays the same script gives 26 min / 2.7 h either way. The place is in the mailbox and not in the relay's memory,
because a relay that forgot it would fall back on turns that overlap the other's. A fixed split, one push an hour for a phone's
own journal and one for those that it guards, needs no word from the phone, but halves what a guardian gets. It was not built.

## The HTTP client

`ureq` posts the batches. Its default TLS features brought in a second cryptography library, so it is given the `ring`
provider that the relay already has.

## What is not shown

The hostile simulator has no pushes. No real push service was used: the real runs post to one on the loopback interface.
