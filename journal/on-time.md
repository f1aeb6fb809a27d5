# Why saves were late

**Decision:** a guardian that is about to close an epoch first finishes the pull that is under way,
for a second at most. With that, the only late saves left are those whose floor needs a contact
shorter than the exchange itself.

## Finding them

A save that misses its window waits for the next, which is hours, so a median hides the fault. The
on-time share counts the misses, and `tools/explain_waits.py` sorts them: not taken, a contact too
short to use, a fault on a phone, a rotation in progress, or unexplained.

The first `sim` runs already met the 99% target. But nearly every miss fell during a rotation, which
the design should have ruled out: a guardian that has closed gives its receipts in the next epoch.
Laying one save's `held` lines beside its guardians' windows showed three holders, hours before the
origin woke, and still no acknowledgement.

Statements travel ahead of facts. So a guardian that woke to find both a decision and a new save
closed first, and fetched the save a few frames later. Its receipt then belonged to an epoch that did
not exist until two more guardians had closed. The other two holders had given theirs in the old
epoch, and two are no quorum.

| Option | |
| --- | --- |
| Count next-epoch receipts as soon as the decision is known | Not built. It changes R4, and what is settled would depend on votes, which replicas drop at the commit. |
| Close only once the pull has ended | Not built. A stolen device that keeps writing could put off the recovery that removes it. |
| **Wait for the pull, for a second at most** (`4b40d6d`) | No rule changes, since a guardian may close as late as it likes. A photo that takes longer can still miss the closing. |

| On time in `sim`, 200 identities | 1 wake a day | 4 wakes | 20 wakes |
| --- | --- | --- | --- |
| Before | 99.86% | 99.37% | 99.54% |
| After | 100% | 100% | 99.96% |

The first regression test passed without the fix, because a short note arrives in the same frame as
the votes. It needed a value of several frames. And 16 misses that the tool had put down to a lost
guardian were this same bug: its causes are coincidences, to be checked against a timeline.

## In the simulator

`scenarios/day.toml`: 1,000 identities on 3,000 phones, online 20 minutes a day, 60,000 saves and 480
operations, on links of 20 Mbit/s and 60 ms. No run broke a promise.

| | 1 wake | 4 wakes | 20 wakes | 4, a relay dies at noon | 4, no relays |
| --- | --- | --- | --- | --- | --- |
| On time | 99.998% | 99.995% | 99.955% | 99.995% | 0.79% |
| Late, of about 56,000 | 1 | 3 | 25 | 3 | |
| Wait, hours, p50 / p99 | 29.1 / 57.0 | 10.1 / 27.9 | 1.5 / 10.9 | 10.1 / 27.9 | most unfinished |
| Identities that change guardians: wait | 28.2 / 55.5 | 9.5 / 28.5 | 1.5 / 10.3 | 9.5 / 28.5 | |
| On time by their first guardians' floor | 99.97% | 99.81% | 96.63% | 99.81% | 0.67% |
| On time by their slowest set's floor | 100% | 99.94% | 99.95% | | |

With relays, each late save in the second row needed a contact of under a second. The 96.63% looked
like a second bug, but is the wrong floor: it counts on a guardian who has been replaced. Saves of
identities that later recover were all on time (279 were due). With one wake a day, most operations
had not finished when the three days ended, so that column says little about roster changes.

## In real runs

A real wake must last 10 wall seconds for latency not to dominate. At 20 minutes a day that puts 8
wall minutes between wakes, so few saves come due in a short run. `scenarios/ten-second-wakes.toml`
keeps the 10 seconds and each wake's work, and cuts the gap to a minute. Each run lasted 5 minutes,
with `--slack 0.1`, on a shared 32-core machine whose load average was above 50.

| | 1 wake's work | 4 wakes' | 20 wakes' | 4, a relay dies | 4, no relays |
| --- | --- | --- | --- | --- | --- |
| Phones | 187 | 475 | 891 | 475 | 118 |
| Saves due | 9,260 | 5,884 | 2,432 | 5,884 | 1,702 |
| On time | 99.87% | 99.93% | 99.84% | 99.95% | 67.8% |
| Identities that change guardians, by their slowest set | 99.73% | 100% | 100% | | |

All 23 late saves with relays needed a contact of under half a second, and 21 of them under 0.1 s.
The share without relays is flattered by the short gaps, in which phones meet 12 times as often.

At the true 20 minutes a day, 6 wall minutes gave under 100 due saves, too few to show 99%. So each of
these runs of `scenarios/day.toml` lasts 29 minutes, with `--hosts 4` and wakes of 10 wall seconds. The
five of a row ran together, on a machine whose load average went from 5 to over 250.

| | 1 wake | 4 wakes | 20 wakes | 4, a relay dies | 4, no relays |
| --- | --- | --- | --- | --- | --- |
| `identities` | 300 | 300 | 2,000 | 300 | 300 |
| `--speed`, `--slack` | 120, 12 | 30, 3 | 6, 0.6 | 30, 3 | 30, 3 |
| `days`, `quiet_days` | 1, 1.4 | 0.25, 0.35 | 0.06, 0.06 | 0.25, 0.35 | 0.25, 0.35 |
| Saves due | 14,431 | 3,575 | 4,865 | 3,575 | 3,575 |
| On time, `bd0e5f1` | 99.91% | 99.97% | 100% | 99.94% | 0.50% |
| **On time, `ea221de`** | 99.97% | 99.97% | 100% | 100% | 0.50% |
| On time, `e8155cb` | 99.90% | 99.80% | 99.90% | 99.75% | 0.50% |
| On time, `f5cc6be`, at a load of 30 to 115 | 99.96% | 99.89% | 99.98% | 99.97% | |
| Identities that change guardians, `ea221de` | 100% of 1,037 | 100% of 16 | 100% of 13 | 100% of 16 | 0 of 16 |

The relay dies at `down_day = 0.125`. On `ea221de`, each of the 6 late saves with relays needed a contact
of under 0.1 wall seconds. Three of the earlier row's were traced to a save that took 0.16 to 0.7 s
while the machine was busy, and so ended after its window. Most operations had not finished when these
runs ended, so they say little about operations. A first run at 20 wakes, with 300 identities, had only
206 saves due.

The row for `e8155cb` shared its disk with storms of up to 43,200 identities, at a load average of up to 480.
Each of its 36 late saves with relays needed a contact of under one wall second. The main benchmark, whose
wakes are five times shorter, has 99.0% on an idle machine as before, so the load is the likelier cause.

The simulator's table above came out the same on `ea221de`, except that 99.92% were on time by their
slowest set's floor at 20 wakes.

## What the runner got wrong

Without relays, setting up 3,000 phones ran a host out of its 20,000 file descriptors: every guardian
dialled every phone of its 30 rosters, in each batch. Now only the devices dial during set-up. The
dials remain in the run itself, where they are real: `scenarios/short-days.toml` took 829 CPU seconds
without relays, and 215 with two.
