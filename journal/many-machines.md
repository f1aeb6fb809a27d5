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
| When does a phase start? | Hosts report to the first machine, which names a time. | Times on the command line. Set-up's length is not known in advance, and idle machines cost the same. |
| Who drives the phones? | Direct calls on `Phone`, a band of 30 identities at a time. | The one-machine runner's actors, which keep state for every phone, also while it sleeps, and none of it on disk. |

## Steady state

At the brief's rates a guardian wakes every six hours. In five minutes almost nothing is acknowledged,
and a guardian that does wake finds minutes of news instead of hours. So such a phase understates the
cost: 2.4 KB sent for each fact, against 6 to 11 KB once every phone has woken a few times. A cohort
that lives faster makes the same wakes and facts a second, with full backlogs, but its files stay in
the page cache. The runs use both, and say which.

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
