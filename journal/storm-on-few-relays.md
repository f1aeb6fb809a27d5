# The storm on few relays

**Result:** 48 relay cores carry the full storm from cold disks. The aim was 16. With 32 the relays collapsed, which led to [the line](the-line.md).

## What was tried

All runs were on virtual machines, with a round trip of 100 ms. [A table below](#a-storm) has the two at full pace.

| Relays | Guardians a second | Change | Within 10 s |
| --- | --- | --- | --- |
| 3 of one core; caches dropped a quarter of the way in, and one killed halfway | 40 | None | 29% |
| 3 of one core, cold, none killed | 40 | Facts in leaves; two relays with mimalloc | 98.9% |
| The same with warm caches and no saves meanwhile | 40 | | 100% |
| 3 of 4 cores, cold, one killed | 66 | | 100% |
| 8 of 6 cores, cold, one killed | 673 | A cache of 128 MiB for each core | 99.5% |
| 8 of 4 cores, cold, one killed | 673 | | 3.3% |

The first two rows differ in the kill too, so they do not show what the changes gained. The relays' CPU for a guardian hardly moved.

## What the profiles showed

- **A guardian visits 60 mailboxes and takes facts from 30.** Each visit read the whole backlog, and so did her receipt once the cache had
  turned over: a relay had read 7 GB from files of 1.2 GB. A log's facts now leave a mailbox's head at 16 KiB.
- **The system's allocator took a sixth of a relay's time.** mimalloc moved most of that into its own functions. In the same storm, a relay with it used
  about 4% less CPU than one without, which is within the machines' differences. With huge pages it tripled the benchmark's memory, so those are off.
- **The rest is flat.** Signatures are 9% of the process, opening mailboxes 19%, saving them 10% and system calls 19%. A one-core relay's process got 40% of
  its machine. The rest went to the network's tunnel, the kernel and the hypervisor.

## On one machine

The benchmark (`docs/figures.md` of 0.9.0) misses its aims of 300 guardians a second on one core and 1,800 on eight, and meets that of 300 from a cold disk. At a twentieth of the
size and before the changes above, a guardian cost one core 4.4 ms. At full size just after them she cost 8.4. Both runs shared their cores with other work, and two runs of the same
small build gave 4.4 and 7.5. So whether the leaves made the warm case dearer is not known.

## The collapse

With 32 cores the machines were full within 10 s. The relays sent 8.8 million `busy` answers, and their output fell from 180 MB/s each to
30 to 60 for most of the storm. Waiting guardians keep their connections and ask again, and each new one costs a handshake before the gate sees it. The gate can also
shut between loading a guardian's mailboxes and sending her pages, which wastes the loads. [the-line.md](the-line.md) reproduces it and cures it.

## Two loose ends of the large run

Its records were gone, so both were looked for on one machine: 9 hosts of 180 identities, 6 relays of which one is killed in the storm, and 2,000 to 3,000 times the
peak's rivals. Each row is one run. Both causes were in the harness. That they were also the large run's is an inference from the numbers.

**135 guardians never caught up,** though all the others had within 10 s. That is 27 times the five guardians of a band. The relays had been restarted to make them cold.

| Before the storm | Guardians that gave up, of 270 |
| --- | --- |
| No restart | 0 |
| Every relay is killed as soon as the storm is announced | 145: all five of each of 29 bands |
| The same 3 s later | 0 |
| As soon as it is announced, but the backlog now ends 3 s after its last upload | 0 |

A relay saves its mailboxes once a second, so the last uploads were lost in both mailboxes at once. The guardians rightly said that they had caught up, and the
harness went on counting. The owners uploaded again in the drain, and no save was lost. A relay that synced before it answered would close the gap, at the cost of a sync for
each upload, and only the death of both mailboxes within one second shows it. The report now tells such guardians from those that ran out of time.

**About 27,000 saves had no end.** The storm's rate gives about 165 recoveries, and 150 backlogs of 180 facts are 27,000. The drain left out the old devices of an owner who
had been recovered, so they never heard what became of their saves. Here that left 3,827 of 361,183 saves pending. With those devices in the drain, none of 350,897 was: 199 were
orphans and the rest acknowledged. The audit now counts every save by its fate, and fails if one is pending after a drain.

## Wrong guesses

- That the rival recoveries kept the 135 from catching up. With over 100 times the large run's share of them, every guardian did.
- That the benchmark on one machine would predict these. Its puppets use one mailbox and no real network, and cost a relay about a third as much.
- That a busy second mailbox kept level phones from catching up. The wake's outcome excuses it. The harness now records each late guardian's causes.
- That stuck recoveries were a bug in wire 3. A recovery now revokes the lost phones' seats, and the harness's guardians were also devices, so
  recovering everybody removed the guardians. They have phones of their own now, which adds 7% to the wakes.

## The large runs

Each is one run on separate relays, a few commits before 0.6.0. Hosts had one core.

### Two million identities

`scenarios/machines/full.toml` on 984 hosts and 16 relays of 6 cores, in 22 minutes. Twelve machines were taken back after the audit and before their records
were copied. So the counts are those of 973 hosts: 1,984,920 identities, of which 107 (0.005%) had the full 50 MB. The loads are made by a cohort that lives faster.

| Phase | Result |
| --- | --- |
| The peak | 7.8 cores of hosts and relays, of which 1.9 are the relays'. With wakes of 30 s, 1,938 of 1,940 saves were on time. |
| Ten times the peak for 5 minutes, with no faults | 99.74% of 2.8 million saves on time, on 80 cores. The p99 was 130 ms over the floor. |
| The storm: cold relays, a round trip of 100 ms, and one relay killed halfway | 99.93% of 199,465 guardians caught up within 10 s, with a p99 of 3.1 s. 135 were not counted as caught up after 60 s. 98.9% of the saves meanwhile were on time. |
| The audit | All 220 million acknowledged facts were on a quorum. Each of 2,013 pairs of rival recoveries had one winner, and all 4,168 recovered identities were whole. |

The 135 most likely waited for uploads that the relays lost when they were killed to empty their caches. About 27,000 saves ended neither acknowledged nor orphaned, most
likely because that run's drain did not wake the old devices of recovered owners. Both were [reproduced on one machine](#two-loose-ends-of-the-large-run)
and cured there, but the large run's records are gone. A rehearsal on 100 machines
had power cuts, a pause and a partition in its ten-times phase, and 99.64% of 276,098 saves on time. Those cuts killed processes, and dropped no unsynced writes.

### A storm

`scenarios/machines/storm.toml` on 153 hosts: 67,320 guardians return in 100 s, each to 5,400 facts, while other people make the peak of 1,389 saves
a second. The round trip is 100 ms. The relays start with empty caches, and one is killed halfway for good.

| | 8 relays of 6 cores | 8 relays of 4 cores |
| --- | --- | --- |
| Caught up within 10 s | **99.5%** | **3.3%** |
| Within 30 s | 99.99% | 3.9% |
| Time to catch up, p50 and p99 | 2.8 s and 6.3 s | Nine in ten gave up after 60 s |
| Saves on time, with wakes of 20 s | 95.6% of 113,170 | 13.8% of 109,384 |
| Largest relay | 1.4 GiB | 2.3 GiB |
| Promises broken | None | None |

Both ran before relays had [their line](../docs/limits.md#a-relays-line), which is meant to end the collapse in the second. It has not been run on many machines.
The second storm followed the first on the same population, so its mailboxes were twice as large. In the first, the relays' processes took 28 ms of CPU for each
guardian, and the audit found all 72.7 million facts of the backlog on a quorum.

### Faults

`scenarios/machines/faults.toml` on 3 relays and 9 hosts, with pauses, a partition, a wiped relay and 30 power cuts, once of all machines together. Afterwards
all 540 identities were recovered, with all 31,998 acknowledged facts.
