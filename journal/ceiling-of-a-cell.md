# The ceiling of a cell, old against new

**The target of twice 1f96463d is missed.** On four cores a relay, the gain is 1.2 times. On eight it is 1.5 to 1.7, on a noisy host. What has changed most is that a cell no longer collapses.

The benchmark is `relay -- ceiling`, with a site killed: three runs in turns, built with 16 code units, on a 32-core AMD EPYC without AVX-512.

| Four cores, on a quiet host | 1f96463d | 529a5b0a |
| --- | --- | --- |
| Saves a second | 5,843, 5,639, 5,784 | 6,761, 7,630, 6,956 |

The other trials are of an earlier commit, and their host was not quiet. The machine's cores waited for it for 0.5, 1,236 and 87 s in the old program's runs, and for 115, 196 and 173 s in the new one's.

| | 1f96463d | 5656e0e9 | Target |
| --- | --- | --- | --- |
| Saves a second, four cores | 5,684, 2,662, 4,009 | 5,883†, 5,023, 5,196 | 12,000 |
| The busier relay's µs for each | 549, 910, 828 | 567†, 690, 719 | |
| Saves a second, eight cores | 7,046, 2,666, 4,530 | 10,565†, 7,277, 7,724 | |
| Eight against four | 1.24, 1.00, 1.13 | 1.80, 1.45, 1.49 | 1.7 |
| A burst at 80% of its own ceiling: % of saves within 3 s | 99.5, 100, 86.2 | 100†, 100, 100† | All |
| % of guardians | 33.5, 100, 32.6 | 99.3, 98.1, 95.8 | |
| Seconds until p99 is under 300 ms | Never, 4, never | 4, 5, 7 | 10 |
| Saves done a second when ten times the ceiling come | 270, 23, 157 | 10,109, 7,743†, 5,803 | 80% of the ceiling |
| Guardians served a second then | 6, 4, 4 | 239, 172, 142 | |
| `fleet bench`, facts for each CPU second | 150.5, 100.3, 107.0 | 125.2, 107.0, 108.0 | No slower |
| Its % on time | 98.6, 98.6, 98.0 | 97.5, 99.0, 97.8 | |

- At ten times, the load could hold only 20,000 links, and left about 100,000 wakes unsent. More saves are done than at the ceiling because most guardians are refused.
- `fleet bench` ran beside other benchmarks. A lone relay's save ran out of time in all six runs, so it has no figure.
- The puppets do not listen for news, so they gain nothing from [loans](rounds-of-a-save.md). They also ask four times as many questions as real phones.

## Wrong answers in the trials marked †

In these, 7 to 125 puppets got `Done` without the facts that they expected. **The benchmark's set-up was at fault.**
It founded a band in one call and gave its first facts in a second. Once late relays made way, the second could meet a twin that answered `Missed`, and a puppet ignores that word.

With that set-up put back, 10 of 10 overloaded trials had wrong answers, 579 in all, and each was about a journal that had heard `Missed` during set-up. With one call, none of 13 had any.

A puppet still ignores `Missed`, where a phone asks and gives again. So the same false alarm can return, and some receipts that a shed guardian gives are counted though no relay took them.
