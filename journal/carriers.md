# Who carries a save: its origin, friends, or mailboxes

**Decision:** mailboxes on relays carry everything, two for each journal. Friends pass things on when
no mailbox answers. Nothing else comes near the floor.

## Three ways

`tools/contact_model.py` predicted that meetings between phones, and not software, would set the wait.
To see whether the real protocol agrees, all three ways ran the same scripts in `fleet sim`: 30
identities, 300 saves, every phone online 20 minutes a day, and enough quiet days (70, 19 and 5) for
every save to finish.

- **Direct only:** a device syncs with each holder, and holders never with each other. This is commit
  `7d14fcd`, with `--relays 0`. An owner's other devices still carry a little.
- **Friends pass it on:** any two members that meet sync. This is `--relays 0`.
- **Mailboxes:** `--relays 2`.

```sh
kinfold fleet generate scenarios/day.toml --set identities=30 --set journals_held=4 --set saves=10 \
    --set reads=0 --set operations.every_saves=0 --set wakes=4 --set quiet_days=19
```

| Hours to acknowledgement, p50 / p99 | 1 wake a day | 4 wakes | 20 wakes | On time |
| --- | --- | --- | --- | --- |
| Direct only | 459 / 1,169 | 102 / 277 | 21.4 / 62.8 | 0 to 1% |
| Friends pass it on | 261 / 647 | 70.5 / 226 | 17.0 / 40.9 | 0 to 1% |
| **Mailboxes** | **27.6 / 58.3** | **9.3 / 27.8** | **1.6 / 11.0** | **100%** |
| The floor | 27.6 / 58.3 | 9.3 / 27.8 | 1.6 / 11.0 | |

The model's medians were 387, 96 and 20 hours for the first row, and 264, 66 and 14 for the second.
So it was right, and better software could not rescue either. Passing on is 1.3 to 1.8 times as fast
as direct links at the median. It stays as the fallback, since it is the same protocol with no
special case. Mailboxes are a further 8 to 11 times as fast.

Without relays agreement is slower still, since it needs several rounds of meetings. In
`scenarios/day.toml` (4 wakes, three days), 22 of 481 operations finished, against 466 with relays. No
promise was broken in any run.

## One mailbox for a journal, or two

Both ran with two relays, by `--mailboxes 1` and `2`.

| | One | **Two** |
| --- | --- | --- |
| On time, when a relay dies for good at noon (`relay-dies.toml`, 200 identities, `sim`) | 35.3% | **100%** |
| Saves acknowledged by the third night, of 12,000 | 6,659 | 11,967 |
| Acknowledged facts per CPU second (`fleet bench --identities 100`) | 130 | 104 |
| Relays' CPU seconds in that run | 11.6 | 21.2 |
| Seconds to acknowledge 20 MB on 20 Mbit/s (`trial_scripts.py photo --megabytes 20`, `sim`) | 8.9 | 16.6 |

With one mailbox, the journals of a dead relay fall back on meetings, and wait days. Moving them to
the next relay in the ranking would not be free either: what the dead one held is gone until its
origins wake again, and phones that disagree on whether it is dead use different mailboxes. With two,
the death cost no save its window, because there is nothing to detect or move.

The price is the last three rows. The last was a surprise: a device sends a large value to both
mailboxes at once, so each gets half of its uplink. Filling one mailbox first would halve that wait.
It is not built, because a slow or dishonest first relay could then hold the value back, and values
that outlast a wake are rare.
