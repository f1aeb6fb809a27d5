# A service, or three separate relays

**Decision:** the guide advises three separate relays for as long as three machines are enough. The service is for growing past that.

## The runs

Both have one relay in each of three sites, and play the same scripts at the same time. The service has one cell and a bucket. No phone listens. Each entry lists seeds 11, 12 and 13,
from a release build on a busy machine. None of the 18 histories had a violation.

```sh
kinfold fleet generate scenarios/ten-second-wakes.toml --set seed=11 --set identities=60 --set photos=0.4 \
    --set 'faults.sites=[{index=0,down_day=0.15,up_day=0.9}]' > script.jsonl      # or no site, or also site 1
kinfold fleet run script.jsonl --dir run --history history.jsonl --hosts 2 --relays 3 --cells 1    # or --no-direct
tools/check_history.py script.jsonl history.jsonl --slack 1
```

That is 186 phones and 2,718 saves in five minutes. A wake lasts 10 s, and comes about once a minute.

| With no failure | The service | Three relays |
| --- | --- | --- |
| CPU seconds of relays | 20.0, 16.1, 19.2 | 9.4, 8.6, 9.0 |
| Of PostgreSQL and Patroni | 43.2, 39.4, 41.7 | |
| Of etcd | 52.8, 46.3, 50.6 | |
| Of the bucket | 11.6, 9.2, 11.5 | |
| Of phones | 16.8, 17.1, 16.7 | 16.8, 17.7, 16.3 |
| MB that phones sent | 50, 51, 51 | 99, 100, 100 |
| Notes on time, % | 99.8, 99.8, 100 | 100, 99.8, 100 |
| Seconds waited beyond what the wakes allow, p99 | 0.38, 0.24, 0.18 | 0.06, 0.28, 0.08 |

| The primary's site is down for 3 minutes | The service | Three relays |
| --- | --- | --- |
| Notes on time in the outage, % | 90.9, 91.9, 82.2 | 99.96, 99.8, 100 |
| The pause in acknowledgements, in seconds | 21, 25, 24 | None |
| A save's wait in seconds, p50 | 85, 94, 81 | 79, 89, 73 |
| p99 | 241, 221, 262 | 184, 208, 202 |

| Two sites are down for 3 minutes | The service | Three relays |
| --- | --- | --- |
| Notes on time in the outage, % | 3.8, 14.2, 4.8 | 68.7, 75.9, 83.2 |

| Outages of an hour: `fleet sim` of `scenarios/site-lost.toml`, checked with `--links` | The service | Three relays |
| --- | --- | --- |
| Notes on time in the worse outage, % | 100, 99.96, 99.92 | 100, 100, 99.93 |

## What it shows

- **At this size, three relays win on all but the phones' uploads.** The service's relays and databases take 6.5 to 6.8 times their CPU, and all its servers 13 to 14 times.
  At 15 saves a second no commit is shared, and the databases' upkeep is spread over few saves. So do not scale these figures: [figures.md](../docs/figures.md) has the cost under load.
- **The failover is the service's whole loss when a site goes.** It fills an eighth of so short an outage, and a wake that falls within it is lost. Over an hour, it hardly shows.
- **Three is a special number.** Each journal has two mailboxes, so with one relay in each site none has both in one. [Twelve separate relays](three-sites-on-one-machine.md#the-service-against-separate-relays) do worse than the service.

We expected the service to be the safer choice at any size. What it buys is growth: one upload, one connection, and machines that come and go at no cost to phones.
No run had a delay between sites, which would add to the service's waits only.
