# Runs on many machines, and what broke

**2,025,000 identities on 6,075,000 phones ran on 1,000 machines. No promise broke, and the loads were
carried. The storm was not: 7.8% of guardians caught up within 30 s,** where all had on 10 and on 100.
The figures of the runs before 0.6.0 are in 0.5.0's `docs/figures.md`.

| Run | Code | Faults |
| --- | --- | --- |
| 10, `faults.toml` | `ea221de` | Power cut on a host, the relays, all machines and all hosts; a partition; two pauses; relays wiped; two hosts destroyed |
| 10, with 3 relays on one machine | `922e4c8` | None |
| 100 | `922e4c8` | In the storm, power cut on two hosts and a relay |
| 100 again, overloaded | `0a30c8e` | 10,350 guardians in 10 s, stopped before its audit ([overload.md](overload.md)) |
| 1,000 | `0a30c8e` | In the loads, power cut on four hosts and a relay, and two pauses. Every process killed, twice. In the storm, power cut on two hosts, and 10 relays killed for 20 s. |

## The run on 1,000

The machines could be had for 26 minutes, so it was steered by hand. Set-up took 325 s where 100 machines
had taken 85. The fleet was then restarted to skip the two cohort phases, and again to end the backlog
at 900 identities a host, for a storm of 135,000 guardians at the full pace. The two hosts that lost power
in the storm never came back: their edited copy of the scenario had not been synced. The drain had 100 s
and left 1.3 million phones waiting, so the audit covers the 38% of saves that were acknowledged by then.
Of 1,997 recoveries begun at the end, 99 finished in time. The first cohort's saves had
been scheduled when the fleet was killed, so the report's 0.6% on time for that phase means nothing.
All 100 sampled histories pass `check_history.py`.

The network was not a plain one. Past 256 machines a packet to a peer that has been quiet for half a minute
can wait for seconds, and up to six relays at a time were reported as unreachable from many hosts.

### The cost of a fact

It is 1.27 times that on 10 machines, both at the peak's rate and in the first minute at ten times it.
Over the whole 5 minutes it is 1.33 times the small run's one minute. The peak itself took 9.3 cores
against a target of 8, and 4.3 on 100 machines: a thousand nearly idle processes pay more for each fact.
Neither is a steady state, since few guardians had news yet. The cohort on 100 is, and took 5.5.

### The storm

| Seconds | Returned | Caught up | Relays sent, MB/s | Relays' own cores, of 100 |
| --- | --- | --- | --- | --- |
| 0 to 20 | 13,421 | 6,465 | 1,932 | 19 |
| 20 to 40 | 13,545 | 3,862 | 1,439 | 18 |
| 40 to 60 | 13,483 | 758 | 1,024 | 17 |
| 60 to 100 | 27,276 | 2 | 680 | 17 |
| 100 to 200, from the kill on | 67,136 | 0 | 630 | 16 |

The pace needs about 2,100 MB/s. The relays nearly had it for 20 s, and had collapsed before any was
killed. Guardians left after 40 s, and 324 of 728 million deliveries were made. Memory stayed flat.

Each relay was asked for just what those of the run on 100 had carried with ease. What differs is fan-out:
a guardian has 45 links and not 10, each a few small frames that cross a gateway and a trunk of their own.
With 99 trunks for each relay, few frames share a packet, and a packet costs about 100 µs here.
[routing.md](routing.md) had measured that for idle wakes, and the sizing guide ignored it. It was not
profiled on 1,000, but a later count of packets on one machine agrees ([gathering.md](gathering.md)).

The gate in [overload.md](overload.md) and gathering came after this run, and have not run on many machines.
Not tried, best first:

1. Fewer, larger relays for the same cores. It needs no code, but a relay's node has one thread.
2. Fewer turns on a link: a guardian that has been away could send its tips with `Open`, and get the facts in reply.

A third mailbox for a journal whose two are down was considered and left. It would not have the backlog,
and a passing failure would make every holder upload whole journals to relays that are already in trouble.

## Power cuts on one machine

Machines were refused six times in an hour, while the store's way of writing was changing. So
`tools/power_cuts.py`, which has become [`tools/faults`](many-machines.md#every-fault-on-one-machine),
gave each process an ext4 image, and shut that down without a flush. On `9d1e493`,
119 cuts lost none of 27,249 acknowledged facts, and on `1a6c0ad` 69 cuts none of 27,497. On `f2de0d4`, 118 cuts lost none of 26,346. With syncs turned off by `eatmydata`, the first cuts
destroyed even the fleet's own files and the run could not go on, so the cuts do drop what is unsynced.

## Earlier: 0.1.0 on 90 machines

Every machine is a virtual one with one AMD EPYC core and 4 GiB. Their speeds differ by up to 2 times,
and their traffic passes through tunnels on the same core. Each run was made once, with
`kinfold fleet machine` and a file of `scenarios/machines/`. Cores are those of the relays and hosts,
harness included. With the kernels' other work and the tunnels, the machines used about twice that.

| Run | Hosts | Relays | Identities | Scenario | Code |
| --- | --- | --- | --- | --- | --- |
| Ten | 9 | 3 on one machine | 20,250 | `full.toml` with 30 s loads and a 100 s storm, stopped before its audit | `ed2543c` |
| Ninety | 80 | 10 | 60,000, of which 8 (0.013%) with 50 MB | `third.toml`, since removed | `5eda756`, with relays syncing each second |
| Faults | 8 | 3 on one machine | 480 | `faults.toml` | `296b346`, with the fleet's second recovery |

### Load

"Peak" is the planned rate in proportion to machines: a thousandth for each. The last column scales
the cost of a fact to 1,389 a second. The target is 8 cores.

| Load | Run | Facts, wakes a second | Cores | CPU ms a fact | Cores at the peak |
| --- | --- | --- | --- | --- | --- |
| Peak, 30 s, whole population | Ten | 15, 3 | 0.13 | 8.9 | 12.4 |
| | Ninety | 122, 24 | 0.96 | 7.9 | 10.9 |
| 10 times, 30 s, whole population | Ten | 146, 28 | 0.70 | 4.8 | 6.7 |
| | Ninety | 1,218, 247 | 5.8 | 4.8 | 6.6 |
| 10 times, 180 s, whole population | Ninety | 1,241, 249 | 6.4 | 5.1 | 7.1 |
| **10 times, 150 s, a cohort at 375 times life** | Ninety | 1,251, 251 | 7.99 | 6.4 | **8.9** |

Only the cohort is near a steady state, with guardians fetching hours of news, so it is the figure to
quote, and **it misses the target by 11%**. Of its 101,237 saves that were due, 99.75% were on time,
and the p99 beyond the floor was 150 ms. Nearly idle machines pay more for each fact. From 10 machines
to 90 the cost of a fact did not grow. 100 relays would cost more than 10: see [routing.md](routing.md).

On a host, syncs are the largest cost: 31% is the commit of the store and the vault, and checking
signatures is 4%. The cheaper vaults in [vault-sync.md](vault-sync.md) all give up a rule.

### Storm

Each guardian fetches 30 journals of 180 facts, saved in 12 batches. The target's pace is 6.7
guardians a second for each relay machine.

| Run | Guardians | A second, for each relay machine | Caught up within 30 s | p50, p99 | CPU a delivery |
| --- | --- | --- | --- | --- | --- |
| Ninety, 1 of 10 relays killed after 45 s | 6,000 in 100 s | 6 | 100% | 74 ms, 250 ms | 15 us |
| Ten | 2,025 in 100 s | 20 | 100% | 0.3 s, 3.2 s | 15 us |
| Ninety, overloaded | 10,000 in 10 s | 100 | **5%** | never | 109 us |

The first storm made 33.6 million deliveries, and the largest relay stayed under 170 MiB.

### Promises

Ninety's last audit, after the overload, found all 8,135,474 acknowledged facts on a quorum, one commit
for each of 4,828 prior states, one winner in each of 571 pairs of rival recoveries, and 747 recovered
identities whole (425 MB). Its 8 sampled histories pass `tools/check_history.py`.

Faults, in 150 s of load: power cut on a host, on the relays, on every machine at once and on every
host; a partition of 15 s; a host and the relays paused; two of the 8 hosts destroyed; all relays
wiped. Then all 480 identities were recovered, and all 24,744 acknowledged facts read back byte for
byte. 71% of saves were on time meanwhile.

### What broke

1. **Overload collapsed** ([overload.md](overload.md)). In the 10 s storm, 703 of 10,000 guardians caught up
   within 300 s. Relays gave 1.6 million `busy` answers and stayed under 260 MiB, but delivered 100,000
   facts a second, where the calm storm had 330,000. They used only a quarter of a core each, so the
   limit is elsewhere: the tunnels, or transfers that time out and start again. It was not profiled.
   Machines were being added to the network at the time, which may have played a part. 99 guardians
   were told that they had caught up while facts were missing: a cut pull counted as a finished one,
   which `9d2998f` fixes, though the storm was not run again. The loads that followed, at 40, 80 and
   160 times the peak, met relays that still owed that backlog: 12% on time, then none. A drain of
   175 s did not clear it. The likely cure is to admit few phones and finish them, where relays now
   take up to 16,384 transfers and share out their time.
2. **Packets, not signatures, limit a small relay.** Set-up kept the relays' machine full while the
   relays had a third of it. Phones with one journal went through gateways, so now a phone's first two
   relays are its gateways. For each uploaded fact relays then sent 39 bytes, down from 422. Set-up got
   no faster (45 identities a second on one relay machine), because guardians make most of its traffic.
3. **A slow disk starved relays.** They synced every 50 ms and do nothing else during a sync. On one
   badly overloaded machine, side by side, 2% of saves were on time with 50 ms and 17% with 1 s.
4. **Set-up is slow:** 505 s for 2,250 identities on each host, at 63 ms of CPU an identity.
   [many-machines.md](many-machines.md#set-up) has the cure.

### The wrong conclusion

From 20 guardians a second on one relay machine, the storm of 200,000 seemed to need about 35 relays.
That took a guardian's cost to be the same for any number of relays, which the run on 1,000 refuted.
