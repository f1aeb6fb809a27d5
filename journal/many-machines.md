# Checking millions of phones

**Decision:** hosts form groups of nine that follow each other's logs of notes, and every check runs
inside a group. [scale-runs.md](scale-runs.md) has what the runs showed.

## The problem

`fleet run` reads one script and writes one history. The storm alone is 1.1 billion deliveries, and
their `held` lines would be 70 GB. Machines die in the middle of a run, and their records with them.
And a check of a sample would miss a fault that hits one identity in a million.

## Options

These were argued, not built side by side.

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where do an identity's phones live? | On 8 hosts of one group of 9. All groups share all relays. | Anywhere. Phones meet only at relays, so the system cannot tell, but each host would swap tokens with 899 others. |
| How do hosts talk? | Each appends to one log, and its partners copy it. | Requests and replies. Each would need its own retry and its own record for a restart. A log is both, and a copy outlives its machine. |
| How is a quorum checked? | Origins note 8 bytes of each fact's id. Guardians list their disks, offline, and note what they lack. | Only each log's tip, which trusts the hash chain that is under test. |
| When does a phase start? | Each group reports to the first machine, which names a time. | Times on the command line. Set-up's length is not known in advance, and idle machines cost the same. |
| Who drives the phones? | Direct calls on `Phone`, a band of 30 identities at a time. | The one-machine runner's actors, which keep state for every phone, also while it sleeps, and none of it on disk. |

## Set-up

Set-up is not timed, but a thousand machines are paid for while it runs, and it took 505 s. It made an
app's calls over the real network, so each of an identity's eight phones fetched the genesis and the key
shares from both mailboxes, most through a gateway. On the virtual machines every packet also passes a
tunnel on the same core, and that kept the relays' machine full.

| 9 hosts and 16 relays on one machine, each pinned to a core | Host CPU an identity | Relay CPU | Packets | Relays sent |
| --- | --- | --- | --- | --- |
| Real wakes, a band at a time (`c41de0f`) | 37 ms | 7.9 ms | 204 | 141 KB |
| **A band founded in memory, then one guardian's wake** | 26 to 30 ms | about 2 ms | 15 | 19 KB |

The first guess was that fewer wakes would do. But guardians already took their 30 journals in one
wake, and about 20 ms of each identity is BLS and sealing that no honest set-up avoids. A relay of its
own on each host would have spared the relays, but kept the hosts' handshakes and syncs. It was not
built.

The price is that set-up no longer tests founding over sockets, which `fleet run` and the socket tests
still do. The phones are real nodes all the same, and their first real wakes find nothing missing. A
vault notices a copied file, so its blob is stored afresh on the phone's own host.

Machines differ twofold in speed, and the slowest of 900 sets the time. Since any host can now found
any band of its group, bands are dealt to whichever is free.

## Draining

Guardians and devices used to sync in turns, and an agreement takes about four turns of its guardians,
each a routed wake of 45 links. That was estimated at 300 s for a full host, and cannot work with no
relays. Now a band's devices and guardians are online together, and one turn ends everything: 4,050
identities with 455,000 open facts drained in under 5 s.

## No relays

A host's phones share one port, and their seats name it. `cohort.toml` on 9 hosts of one machine, with
wakes of 0.8 s, which is the true share of a day:

| | 3 relays | None |
| --- | --- | --- |
| On time, of 14,200 | 99.44% | 0.18% |
| CPU for each fact saved | 3.4 ms | 4.3 ms, though few were delivered |
| Sent in the drain that followed | 63 MB | 1,028 MB |

Both audits were clean. A storm cannot run with no relays, since its backlog would have nowhere to wait.

## What a thousand machines would have broken

Found by reading, and tried with 50 and 300 processes on one machine:

- One machine that never started held its group in set-up for ever. A roll call now renumbers the rest.
- Each lost host delayed everyone by `patience_s` at the next gate. Now groups come to the gates, and
  only the partners wait.
- With 10 of 100 relays dead, 0.9% of journals have lost both mailboxes, and a quarter of the guardians
  hold such a journal. One dead relay of ten could not show that. A backlog was uploaded for ever, and a
  storm would have waited 300 s more.
- Relays ended at the last gate while a group that was behind still needed them. A group that is stuck
  is the one whose audit matters most.

## Steady state

At the planned rates a guardian wakes every six hours. In five minutes almost nothing is acknowledged,
and a guardian that does wake finds minutes of news instead of hours. So such a phase understates the
cost: 2.4 KB sent for each fact, against 6 to 11 KB once every phone has woken a few times. A cohort
that lives faster makes the same wakes and facts a second, with full backlogs, but its files stay in
the page cache. The runs use both, and say which. At the peak's own rate a cohort of 30 on each host
wakes only every 288 s, so `full.toml` first lets it live through twelve hours at ten times that.

## Every fault on one machine

The mix of faults had last run on real machines before 0.2.0, and since then only power cuts had.
`python3 -m tools.faults scenarios/machines/faults.toml DIR --seed N` now runs all of it, on one machine
and one kernel. Each seed was run once, up to three at a time, on 32 AMD EPYC cores that were shared
with other work, at loads of up to 110. A run took 4 min 15 s to 4 min 56 s.

| Seed | Code | Faults | Restarts | Identities recovered | Acknowledged facts, all restored | On time |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 41 | 76 | 540 of 540 | 25,271 | 58% |
| 2 | 0.4.0 | 42 | 83 | 540 | 21,658 | 38% |
| 3 | 0.4.0 | 40 | 86 | 540 | 22,485 | 51% |
| 4 | `0af18aa` | 43 | 78 | 540 | 25,174 | 58% |
| 5 | `0af18aa` | 39 | 73 | 540 | 23,582 | 57% |
| 6 | `45ced4b` | 37 | 70 | 540 | 23,425 | 54% |
| 7 | `bd9abae` | 41 | 85 | 540 | 24,331 | 55% |

Each kind of fault hit each role at least twice in every run. Seed 100 ran twice on 0.4.0 while the tool
was being written: see the first wrong guess below.

In seeds 2, 4, 5 and 7 the drain gave up on one phone. Each time its owner had proposed a guardian who was
then destroyed, and a rotation was queued behind that change, as it is meant to be. The drain leaves out
such a change, but not what waits behind it. The recovery ended both.

### That it can fail

A guardian was made to send its receipts before it syncs: `Node::flush` committed only on its timer, or
when the phone's own journal had been due. Seed 1 then failed, with 44 violations, 19 identities that
never recovered and 570 acknowledged facts not restored. The violations shown were all lost seats: after
a power loss, guardians met words of their own that they did not remember.

### Choices

- **Partitions are wrong neighbour entries.** The kernel had no `drop` action for `tc`, and a blackhole
  route gives the sender an error. A wrong hardware address needs only a bridge and veth, and the port
  that it leads to counts the lost packets.
- **A power loss moves the wire to a new namespace.** A killed process's sockets would otherwise close,
  and tell its peers.
- **The kernel cleans up.** The tool unshares itself, its images have no name, and its children get a
  signal when it dies. After `SIGKILL`, `SIGTERM` and `SIGINT` no process or mount was left, and
  after `SIGKILL` the 12 loop devices were seen to go.
- **A destroyed host does not return,** as on the real machines. The harness cannot give a host new
  phones in the middle of a run.

### Wrong guesses

- That the partners' copies of a destroyed host's notes were safe. They are synced at the end of a phase,
  so a later power loss on all hosts took them. The first run reported no violation and restored all of
  17,627 facts, but had forgotten every acknowledgement of the two destroyed hosts. Its hosts also stood
  idle from 117 s on, waiting for a partner's word that set-up had ended. The count of faults by role
  gave it away. The tool now keeps the notes off its disks, and the same seed audits 23,613 facts.
  On real machines the gap remains. A sync of the copies in each tick would narrow it, but adds eight
  syncs to each host whose CPU is being measured.
- That `receipt-before-fsync` of `tools/planted_bugs.py` would show. Seed 1 passed with it. It changes only
  phones with no identity of their own, and every guardian here has one.

## What went wrong

- The first scenario recovered identities straight after the storm. Their owners had not woken to
  learn of any acknowledgement, so the byte-for-byte check passed on 2,076 facts where it should have
  seen three times as many. A drain now comes first.
- The page said "0 violations" in green for runs that had no audit. It now says how many facts were
  audited.
- The copies of partners' logs were never synced, on the argument that they can be copied again.
  After a real power loss, hosts needed them before the copying had begun, and exited. `kill -9` on
  one machine had not shown this, because it keeps the page cache.
- An identity that had been recovered on a host that was then destroyed was not recovered again, and
  a recovery waited for ever for the link of a guardian who had been invited but never seated. Both
  showed as a few facts audited but not restored, which is why the report prints both counts.
