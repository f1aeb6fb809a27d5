# Where the time goes

The main job is `scenarios/machines/peak.toml`, the peak of 20 million people. One machine holds neither its phones nor the delay between sites, so these questions took many:

| Question | Smallest cluster that answers it |
| --- | --- |
| 1. At its whole share of the peak, what makes a cell's saves late when a site loses power or is cut off? Are the test's own machines to blame? | One cell, 18 forwarders and 21 machines of phones |
| 2. Where does the time go at full size, with no fault? | Six times that |
| 3. Do the changes end the overload at a site's return, and the wait of 17 s? Neither shows on one machine. | As the first |
| 4. Where does the time go at full size afterwards, and through both faults? | As the second |
| 5. Were the late saves at a lost site those of guardians who had been sent off? One cell does not show it. | As the second, with only the two faults |

A cell's whole share of the storm was not run, nor a refill or a move at the peak. The runs on this page took 713 core-hours.

## Before the work on speed: 431e1106

**Six cells took 14,099 saves a second and lost nothing, but only 85.1% were on time.** Three of the 18 relays were on slow machines. They kept their phones and told them `busy`, while their twins had cores to spare.

It is one run, on 247 virtual machines (AMD EPYC) with 860 cores: 18 relays of 8 cores, 102 forwarders of 2, 126 machines of 4 with nine hosts each, and a bucket of 8.
The forwarders held all 894,000 links. Sites were 3 ms apart, and phones 60 ms away. **The load lasted 100 s, not 240, and no fault followed.**
Traffic crosses tunnels that use the machines' cores, and processors differ by up to a factor of two. So this does not compare with [the earlier 96.9%](cells-at-scale.md).

| | Measured | The limit, and how it was counted |
| --- | --- | --- |
| **How long it took** | | |
| The load's 1.41 million saves | 100 s, since the clock paces it. The relays computed for 4,770 core-seconds, or 33 s of all their cores: 3.4 ms a save. | 5 s, or 0.51 ms a save. Signatures, TLS, sockets and disk took 170 µs a save on each of three relays, in a profile of the benchmark `ceiling`'s load on another machine. We are at 6.6 times that. |
| A confirmation, p50 / p99 | 1.4 s / not within the wake. 96.4% took under 3 s. | 68 ms: 60 to the phone, 2 to the forwarder, 3 to a twin and 3 for a sync. A relay may hold one for 2 s on purpose. |
| An acknowledgement, past the earliest that the wakes allow, p50 / p99 | 690 ms / not within the load. 66.7% took under 3 s. | 136 ms if guardians are online: that path twice |
| **When half, 90% and the last of the phones' machines had finished** | | |
| Set-up of 884,520 identities | 198, 206, 251 s | 143 s: the 82 ms of CPU that each took, on all 504 cores |
| Connecting | 90 s, by the clock | |
| The load | 102, 103, 105 s | 100 s |
| The audit | 1, 1, 2 s | |
| **The load, in % of the machines' cores: user code, the kernel, waiting for the disk, withheld by the host, idle** | | |
| Relays | 26, 17, 1, 16, 39. The relay took 2.65 cores, and the tunnel 0.43. Each sent 16 MB/s, and its disk was busy 16% of the time. | A tunnel has one thread. The busiest took 0.52 cores. |
| Forwarders | 10, 34, 0, 18, 38. The relay took 0.19 cores, and the tunnel 0.39. Each sent 2.4 MB/s. | |
| Phones | 17, 33, 4, 13, 32. The hosts took 1.45 cores, and the tunnel 0.35. Disks were busy 45% of the time. | Host lag was 11 ms at p50 and 340 at p99, so they kept up. |
| What a relay's threads waited for, on average | 3.5 waited for a core, 3.9 for a lock, and 0.16 for a sync. | |
| The relays' work for each save | 7.2 rounds, 2.7 pulls and 2.3 statements | |
| **Why the last were last** | | |
| Set-up | A slower machine: the last was full, with 0.67 of its 4 cores withheld. Others waited for slow relays, at which 1,647 syncs ran out of time and were repeated. | |
| The load | Slower machines, at the relays, as below. Each machine of phones had 80 to 90% on time, whatever its own speed. | |

The audit found no violation in 311,474 acknowledged facts, 48,994 wakes and 126 sampled histories. The other saves still waited for their guardians, since the scenario has no drain.

### A slow relay keeps its third of the phones

| Cores withheld, of 8 | Under 1 | 1 to 2 | 3.3 to 4.6 |
| --- | --- | --- | --- |
| Relays | 8 | 7 | 3 |
| Cores that the relay used; that were idle | 2.4; 4.3 | 3.0; 2.6 | 2.6; 1.1 |
| Rounds a second | 5,800 | 5,900 | 4,200 |
| Pulls a second | 1,900 | 2,100 | 2,800 |
| Commits a second | 67 | 57 | **13** |
| Work on a save's frame, with its waits, ms | 0.3 | 3.1 | **17** |
| Threads that wait for a core | 1.3 | 4.0 | 8.3 |
| Threads that wait for a lock | 0.9 | 3.9 | **12** |
| `busy` answers a second | 200 | 410 | **3,800** |

- Relays mostly began to say `busy` once about three cores were withheld. Two that were slow only briefly recovered within 20 s of getting their cores back.
- **Nothing moves the load.** Every relay held 62,000 to 64,000 links. In one cell, a relay said `busy` 4,600 times a second on average, and its twins never did. Two relays can carry a cell, as the next section shows.
- In the cell with one slow and one middling relay, the fast one said `busy` too, since it needs a twin.
- A slow relay has more threads waiting for locks than for cores. We guess that a holder loses its core, and the others queue behind it. Which locks they are was not measured.
- A guardian's 30 journals are in all cells, so every guardian meets each slow cell.

### One cell, with faults

One run of the same build, on 43 machines with 125 cores: 2,343 saves a second, with 149,000 links on 18 forwarders. Each load lasted 100 s, and each fault from its 10th second to its 55th. At most 1.2 cores were withheld from a relay, on average. The audit found no violation.

| | No fault | A site loses power | A site is cut off |
| --- | --- | --- | --- |
| On time | 99.5% | **81.2%** | 98.6% |
| A confirmation, p50 / p99 | 1.2 / 2.3 s | 1.3 / 3.0 s | 1.3 / 7.1 s |
| An acknowledgement past the earliest, p50 / p90 | 260 / 480 ms | 1.5 s / not within the load | 360 / 1,300 ms |
| Rounds, pulls and statements for each save | 7.3, 2.2, 2.5 | 5.6, 1.6, 2.1 | 6.2, 1.6, 2.3 |
| Host lag, p99 | 240 ms | 570 ms | 1.4 s |

**We expected the loss to overload the cell. It was the return.**

| Each of the two relays that stay, around the power loss | Rounds a second | Pulls | `busy` | Cores |
| --- | --- | --- | --- | --- |
| Before | 5,100 | 1,500 | 0 | 2.5 to 3.0 |
| While 50,000 phones dial again | 12,200 | 900 | 3,400, for about 8 s | 3.8 to 4.1 |
| The site is away | 6,400 | 850 | 0 | 2.6 to 3.3 |
| From 15 s after its return to the load's end | 4,300 to 5,400 | 1,200 to 2,200 | 2,600 to 4,200 | 2.7 to 3.1 |

The relay that returned stayed unsure, served nobody, and pulled 1,900 to 3,100 mailboxes a second. The others had up to 3 MB queued for a twin and 2 MB unread in a socket, with idle cores. After the cut, the relay stayed sure, and as many pulls caused no `busy`.

Phones' machines had 3 cores here. One of them lagged by seconds during the cut, and had 94% on time. So the six cells got 4.

### What this says to do

1. Move phones off a slow relay, since the tail is three machines.
2. Let a returning relay's catching up yield to rounds.
3. Give relays less to do and fewer locks to share: fewer rounds and pulls for each save, and fewer hand-offs between threads.

## After it: 6ef0b0ef

**Six cells took 14,099 saves a second with 99.5% on time.** The machines were as many and as large as before, but others. Two relays had three cores withheld, against three with more before, so part of the gain may be luck.
The build had 16 code units and not one. The changes are in [quicker rounds](quicker-rounds.md), [loans](rounds-of-a-save.md), [who serves](who-serves.md), [a silent site](a-silent-site.md), [a save's cost](cost-of-a-save-on-a-cell.md) and [signatures](cheaper-signatures.md).

| | Measured | The limit, counted as before |
| --- | --- | --- |
| **How long it took** | | |
| The load's 1.41 million saves | 100 s by the clock. The relays computed for 4,270 core-seconds: 3.0 ms a save. | 0.51 ms. We are at 5.9 times that. |
| A confirmation, p50 / p99 | 230 / 440 ms | 68 ms. A relay may hold one for 250 ms on purpose. |
| An acknowledgement past the earliest, p50 / p99 | 240 / 1,100 ms | 136 ms |
| **When half, 90% and the last of the phones' machines had finished** | | |
| Set-up | 169, 186, 220 s | 143 s |
| The load | 102, 103, 103 s | 100 s |
| The audit | 2, 2, 6 s | |
| **The load, in % of the machines' cores: user code, the kernel, waiting for the disk, withheld by the host, idle** | | |
| Relays | 25, 18, 1, 6, 50. The relay took 2.37 cores, and the tunnel 0.47. Each sent 17 MB/s, and its disk was busy 16% of the time. | |
| Forwarders | 13, 46, 0, 4, 36. The relay took 0.22 cores, and the tunnel 0.53. | |
| Phones | 20, 38, 4, 3, 35. Host lag was 9 ms at p50 and 94 at p99. | |
| What a relay's threads waited for, on average | 1.2 waited for a core, 0.55 for a lock, and 0.16 for a sync. | |
| The relays' work for each save | 3.9 rounds, 0.3 pulls and 2.5 statements | |
| **Why the last were last** | | |
| Set-up | The last machines were full. | |
| The load | No machine stood out: the worst had 97.3% on time, and the median 99.6%. The two slow relays said `busy` 0.14 times a second, and made 45 commits. | |

### With faults

Each fault lasted from a load's 10th second to its 55th, and the site then returned and caught up. One run each. No audit found a violation, nor did any sampled history.

| On time; p99 of a confirmation | No fault | A site loses power | A site is cut off |
| --- | --- | --- | --- |
| One cell, before | 99.5%; 2.3 s | 81.2%; 3.0 s | 98.6%; 7.1 s |
| One cell, with all changes but who serves, and no link-time optimisation | 99.4%; 1.3 s | 99.5%; 1.4 s | 99.1%; **3.4 s** |
| Six cells, 6ef0b0ef | 99.5%; 0.44 s | **96.0%;** 1.2 s | **97.5%;** 1.7 s |
| Six cells, with the line's bounds in wakes, and missed offers passed on | Not run | 99.4%; 1.5 s | **98.4%; 6.4 s** |

- **Six cells were worse than one,** because they [sent a lost site's guardians off](bugs/six-cells-send-off-a-lost-sites-guardians.md). In the last run no links were missing after the loss.
- **Both cuts of six cells met a slow machine.** In the last, one of the two relays that were left of a cell had 3.3 to 4.2 cores withheld from the cut on. It and its twin then said `busy` 3,000 to 4,000 times a second. The other ten said it at most 47 times. A pair is as slow as its slower relay, and there is no third to make way for.
- The return no longer overloads a cell. The relay that came back pulled 1,900 to 3,200 mailboxes a second and was sure after 35 s, and its twins said no `busy`.

### What stands in the way

| What | The measurement |
| --- | --- |
| A relay at half speed beside a lost site | The last cut, above. Each relay of a pair stores and checks every save, so only less work for each helps. |
| Work that is spread thin | In 8 s of one relay under real phones, twins' offers took 34%, phones' frames 24%, trunks and twins' links 12% and the commit thread 8%. Within those, signatures were 12%, and loading and saving mailboxes about 15%. The kernel was 19%, and no function 5%. Halving the rounds saved only a tenth of the CPU. |
| Signatures, on the benchmark `ceiling` | They are a quarter of a relay. [Eight at once](cheaper-signatures.md#the-limit-and-what-stands-in-the-way) would save up to 15%. |
| Links | 102 forwarders held them, since a process could open only 20,000 files. So 18 machines alone are not shown. |

## How it was measured

Every 2 s, each machine noted `/proc/stat`, its disks' and interfaces' counts and each program's CPU time. On relays it added `/metrics`, the sockets' queues, and each thread's `schedstat`.
Five times a second it noted which system call each of a relay's threads was in. A futex counts as a lock unless its stack pointer is that of an idle thread, so a wait for another thread's result counts too.
Confirmations are the report's `upload online`. Rounds, pulls and statements are the relays' counts over the hosts' saves.
