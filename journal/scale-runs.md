# Runs on many machines, and what broke

**The largest run was 90 machines and 60,000 identities. The run on 1,000 machines did not happen.**
Machines were scarce: three requests got none, and one for 890 took 23 minutes and brought about 700,
too late to use. No promise broke in any run. Relays collapse under a storm 17 times the target's.

Every machine is a virtual one with one AMD EPYC core and 4 GiB. Their speeds differ by up to 2 times,
and their traffic passes through tunnels on the same core. Each run was made once, with
`kinfold fleet machine` and a file of `scenarios/machines/`. Cores are those of the relays and hosts,
harness included. With the kernels' other work and the tunnels, the machines used about twice that.

| Run | Hosts | Relays | Identities | Scenario | Code |
| --- | --- | --- | --- | --- | --- |
| Ten | 9 | 3 on one machine | 20,250 | `full.toml` with 30 s loads and a 100 s storm, stopped before its audit | `ed2543c` |
| Ninety | 80 | 10 | 60,000, of which 8 (0.013%) with 50 MB | `third.toml` | `5eda756`, with relays syncing each second |
| Faults | 8 | 3 on one machine | 480 | `faults.toml` | `296b346`, with the fleet's second recovery |

## Load

"Peak" is the brief's rate in proportion to machines: a thousandth for each. The last column scales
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

## Storm

Each guardian fetches 30 journals of 180 facts, saved in 12 batches. The target's pace is 6.7
guardians a second for each relay machine.

| Run | Guardians | A second, for each relay machine | Caught up within 30 s | p50, p99 | CPU a delivery |
| --- | --- | --- | --- | --- | --- |
| Ninety, 1 of 10 relays killed after 45 s | 6,000 in 100 s | 6 | 100% | 74 ms, 250 ms | 15 us |
| Ten | 2,025 in 100 s | 20 | 100% | 0.3 s, 3.2 s | 15 us |
| Ninety, overloaded | 10,000 in 10 s | 100 | **5%** | never | 109 us |

The first storm made 33.6 million deliveries, and the largest relay stayed under 170 MiB.

## Promises

Ninety's last audit, after the overload, found all 8,135,474 acknowledged facts on a quorum, one commit
for each of 4,828 prior states, one winner in each of 571 pairs of rival recoveries, and 747 recovered
identities whole (425 MB). Its 8 sampled histories pass `tools/check_history.py`.

Faults, in 150 s of load: power cut on a host, on the relays, on every machine at once and on every
host; a partition of 15 s; a host and the relays paused; two of the 8 hosts destroyed; all relays
wiped. Then all 480 identities were recovered, and all 24,744 acknowledged facts read back byte for
byte. 71% of saves were on time meanwhile.

## What broke

1. **Overload collapses, and this is not fixed.** In the 10 s storm, 703 of 10,000 guardians caught up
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

## Sizing relays

For one of these machines, with two mailboxes for each journal:

| Work | Measured | Relay's own cores |
| --- | --- | --- |
| Steady state of 180,000 identities at the peak's rates, as a cohort | 125 saves and 25 wakes a second, 1.1 MB/s out | 0.18 |
| Storm | 6 guardians a second, 16 MB/s out | 0.17 |
| The fastest storm that worked | 20 guardians a second, 51 MB/s out | 0.43 |
| Backlogs coming in | 29,000 facts a second | 0.27 |
| Memory | 130 to 170 MiB, and 285 MiB overloaded | |

So 12 such relays would carry the peak of 2 million identities, and the storm of 200,000 guardians in
five minutes needs about 35 at the least. Both are extrapolated. Size for the storm.
