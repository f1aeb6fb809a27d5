# Cells at scale

**Six cells of 8-core relays took 14,000 saves a second and lost nothing, but only 96.9% were on time, and a lost site overloaded them.**
At half that share, a cell passes every fault. [figures.md](../docs/figures.md#many-machines) has those runs. This page has the others, and the causes. They took 560 core-hours in all.

## Questions that one machine cannot answer

The phones of one cell's peak need about 25 cores, and those of six cells 150. One machine also has no delay between sites, and no power to cut.
In each run, sites are 3 ms apart, phones 60 ms away, and traffic is uneven, with photos.

| Question | Smallest cluster that answers it |
| --- | --- |
| 1. Does one cell carry its share of the peak, 2,333 saves a second with 140,000 devices online? What do a site's power loss, a cut and an empty site cost there? | Three relays of 8 cores, and 64 cores of phones |
| 2. How much of a storm passes on that cell, from cold and with a site away? Machines have 8 cores at most, which is a quarter of the planned relay. | The same |
| 3. Can a cell be added under load, and how fast do partitions move? | Three more relays |
| 4. Do four cells carry 3.5 times the load of one? | Twelve relays of 4 cores, and phones enough to fill them |
| 5. Do six cells carry 14,000 saves a second with 99% on time, and through the same faults? | Six times the first |

The first three come first, since they are cheap and show what would spoil the large runs.

For the fourth, cells **carry** a load if 90% of its saves are on time, as in [the runs of 0.9.0](service-at-scale.md#cells-and-relays). This was fixed before the runs.

Before the fifth: a process may have only 20,000 open files on these machines, and each machine's packets pass a tunnel that takes a core at about 30,000 a second.
So 102 small machines that only forward hold the phones' links. That makes 253 machines with 994 cores.

After it, two questions were left. Does a cell of these machines pass the faults at half its share? And how do a move and a refill go on disks with room to spare? They run side by side on 186 cores.

## What the machines allow

| Limit | Seen | What we did |
| --- | --- | --- |
| 20,000 open files for a process, which cannot be raised | A relay holds 14,396 links, and a cell's share is 150,000. | Relays that only forward hold the links. |
| Each machine's tunnel takes a core at about 30,000 packets a second | With all links on three machines, connecting 150,000 phones in 30 s never ended. Each phone then had about ten calls open. | A machine for each forwarder, 90 s to connect, and later `only_forwarders` |
| 24 GB of disk, and 420 KB for each phone | The first set-up nearly filled the disks. | 7,000 identities a machine at most |
| Two kinds of processor, and hosts that withhold CPU time | Up to 57% was withheld from a relay in the largest run. | Nothing. So runs on other machines do not compare. |

People live 23 times faster than in life, so a third of all phones are online. Most saves are therefore handed to a guardian at once, and answered with a receipt. That makes about seven rounds a save, and is more than life would.

The ten calls are a finding of their own: a dial begins one every 250 ms while none is answered, so phones add to a jam. Doubling that wait would slow the escape from a lost site. It was not tried.

## Runs that are not in the figures

| Build | Run | Result |
| --- | --- | --- |
| 1f96463d | One cell at its whole share, with 12 forwarders, for 300 s | 99.67% on time, at 2.5 to 3 cores a relay |
| The same | A power loss, a cut 45 s after that site's return, and then an empty site | The first was survived. After the cut, **no save was confirmed for 220 s,** until the load ended. |
| 9be7bda3, with [the door](overload-of-a-cell.md) | The same on slower processors, with 15 forwarders | It recovered 60 s after the cut, and stalled again with the empty site. 23% were on time. It was overloaded before any fault. |
| 262d347a | Moving 512 partitions at 1,750 saves a second, on 4-core relays | 183 s. In the two loads that it spanned, 97.7% and 94.6% were on time, in wakes of 60 s. |
| The same | A site emptied amid the move back | 85% were on time, and the move had not ended with the load. Not traced. |

No audit found a violation. In the first two, the second fault was harsher than the first: phones avoid an address for ten minutes after it has failed, so nearly all went to one site.

Two changes came of these runs. One is the door. The other is that phones are forwarded to a sure pair, since 22,000 links had gone to the empty relay, which pulled each of their mailboxes from both twins.
It then refilled 200 mailboxes a second. With no links and at half the load, it refills 1,300. Neither change's gain was measured by itself on these machines.

## What limits a relay

A relay ends about 7,000 rounds a second at most, with 3 to 3.5 of its 8 cores busy. One of 4 cores uses 1.7.

- **We guessed the thread that commits, and it is not that.** Overloaded relays still made 67 commits a second, which is their pace.
- **Nor is it lost packets.** One overloaded relay's tunnel had dropped 2,218 of 18 million.
- **It is probably the one lock of the twins' state.** An overloaded relay had 4 MB queued for its twin, and 4 MB more in the socket, so the twin was not reading. In one sample of all threads, seven waited for that lock: in `certainty_of`, `join_round` and `tell_once_synced`.
  Each offer takes it several times, and a holder whose core is withheld stops all the others. That is one sample, and no cure was tried. It pauses the relay, and was taken in the last 6 s of the cut's load.

So more cores may not help a relay. To try: read the certainty without the lock, and split the open rounds by mailbox.
[Threads of their own](threads-between-relays.patch) for connections between relays gained nothing on one core.

## The tail

- **A relay may keep a confirmation for 2 s** if nothing waits for it. So p99 is 2.3 s with no fault at all.
- **Saves made just as a site falls silent can wait 17 s.** They are over 1% of those 4 s, and under 1% of the load. The cause was not traced. A phone that has heard its relay since the save probes only every 15 s, which would fit.
- **Each new layout has every phone dial again.** That is where a move's late saves are.
- **A tour takes one partition at a time,** and these have only 25 to 75 mailboxes. Full ones may cross faster than the figures say.

## Not run

Mailboxes that are months old: the storm's had one earlier backlog, with its receipts. A relay of 32 cores. Two sites' faults in a row at half the share. `init` for a new cell: the move was to one that had been emptied. Whether phones uploaded anything again is judged only [on one machine](checks-of-0.10.0.md).
