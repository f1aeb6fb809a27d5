# Ten times the ceiling: the load starved itself

**Decision:** the benchmark's devices get spare bands, and a refused guardian for whom a relay has no room leaves with the crowd.
The first is why [a cell seemed to do a third of its ceiling](bugs/README.md#speed). The second cures [a loop of redials](bugs/refused-guardians-dial-without-end.md) that we found on the way, and does little for saves.

All runs are of `relay -- ceiling PROGRAM load=steady`, with a site killed, on an idle 32-core AMD EPYC. The builds had 16 code units and no LTO.
[The patch](ten-times-the-ceiling.patch) has the trials' counters and rules.

## Where the time went

Six runs of 6ebbfb12 with `rate=71000 seconds=15` did 3,731, 3,473, 4,628, 3,978, 4,478 and 4,436 saves a second. In the last eight seconds of each:

| | Each second |
| --- | --- |
| Saves that the load **sent**, of 71,000 | 3,500 to 4,900. As many were done, with p99 near 1.1 s. |
| Rounds | 28,000 to 33,000, against 40,000 at the ceiling. About 24,000 were for 350 to 410 guardians. |
| `busy` | About 220,000, or 7,000 guardians |
| Redials | About 5,000 |
| Failed rounds | 0, so no work was for saves that had timed out |
| The first relay | 3.9 of 4 cores: 72 to 78% on the runtime's threads, and the rest on the disk's. The kernel had 13 to 16%. |
| The load | 6 of its 24 cores, and it never lagged |

A run of 20 s with counters showed why so few were sent. In 13 s, 153,557 devices found no free journal, 17,396 had no file, and 14,353 were served.
A device may not work in a band in which a guardian does, and about 9,000 refused guardians waited in 1,500 bands. All 58,829 redials were of guardians that the relay's budget had evicted.

Each run begins well, with up to 21,000 saves a second, until the guardians have piled up after five seconds. The one good run was offered 60,000, and we suppose that there they did so later. We did not repeat it.

## The same relays, with a load that keeps sending

A device that finds no free journal now takes one of 700 spare bands, to which no guardian comes. Three runs in turns, with `rate=71000 seconds=15`:

| | 6ebbfb12 | With the rule below | Target |
| --- | --- | --- | --- |
| Saves done a second | 11,484, 13,104, 13,305 | 13,404, 13,400, 13,234 | 80% of the ceiling |
| Guardians served a second | 103, 122, 202 | 102, 132, 154 | |
| A confirmation's p99, s | 1.2, 1.6, 1.1 | 1.5, 1.5, 1.2 | |
| The ceiling (`rate=5000`) | Not run | 6,937, 6,195, 6,367 | |

That is about twice the ceiling, because saves go ahead and 98% of the guardians are not served in time.

**The relays still do not see ten times their ceiling.** The load has 20,000 open files, and leaves about five wakes in six unsent for want of one. So this shows a cell whose 20,000 links are always taken. What 14,000 devices' handshakes a second would do to it is not known.

## A rule for the refused

| Rule | When a refused link is sent off for 30 to 90 s |
| --- | --- |
| None | Never. Past about 4,700 guardians on a relay, the budget evicts one for each that comes, and that dials again within 1.5 s. |
| **Evicted** | Only in place of that eviction |
| The line's | Once 64 for each place have been refused at the door, which is 2,048 |

One run of 20 s each. In a storm, saves come at 70% of the ceiling, and 5,000 files are kept for devices.

| | None | Evicted | The line's |
| --- | --- | --- | --- |
| Ten times, the old load: saves done | 6,011 | 5,315 | 6,074 |
| With 300 bands for guardians alone | 13,218 | 13,712 | 16,262 |
| With spare bands | 11,892 | 13,953 | 13,859 |
| A storm of 7,000 guardians a second on four cores: % of saves within 3 s | 100 | 99.96 | **94.8** |
| Guardians served a second | 510 | 542 | 513 |
| Of 2,000 on two cores: % of saves | 99.5 | 100 | Not run |
| Guardians served a second | 244 | 325 | Not run |

The line's rule sent devices off too. It would also send off most guardians of a lost site, whom a cell serves within seconds. The chosen rule touches only links that were being closed anyway, and as built it spares phones whose rank says that they wait for a save.

The storm on two cores again, as built, three runs in turns:

| | 6ebbfb12 | With the rule |
| --- | --- | --- |
| Guardians served a second | 240, 242, 258 | 340, 311, 286 |
| % of saves within 3 s | 100, 100, 100 | 99.95, 100, 99.98 |
| Wakes that the load had to drop | 19,844, 19,568, 19,142 | 168, 537, 0 |

The third row flatters the old relay: each guardian that the load dropped would have gone on dialling.

## Wrong guesses

- **That the relay's admission was the cause.** No rule helped under the old load, as the first row of the trials shows.
- **That a redial followed every second refusal from the start.** The load counts `busy` only when a link ends.

## What is left

- A frame for which the budget has no room still ends its link with a `busy` of 500 ms, and so does the eviction of a link that was not refused. With the rule, such ends were 1 to 11% of all.
- The storms ended before any guardian that was sent off came back. Nothing here was run on many machines, or with several cells.
