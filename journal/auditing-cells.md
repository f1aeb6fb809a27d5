# Playing and auditing cells

## The problem

Twins promise that what a relay confirms or shows is synced in two sites, and that an answer has all that was told before its question.
A phone's history shows a breach only if a disk is then lost at the right moment, which a random run almost never does. So the in-memory cluster checks each frame.

## What the audit looks at

| Option | Verdict |
| --- | --- |
| Ask the relay which rounds have ended | Rejected: it would check the protocol's notes against themselves. |
| Keep each state of each mailbox, as the audit of PostgreSQL does | Rejected: a depot saves a mailbox only at a sync, and one copy for each state is too much for a day of photos. |
| Offer each piece of goods that a phone has sent or got to a copy of each disk's synced rows | Chosen. A state is then its digest and the few goods that it lacks. |

An answer's digest may be of a state between two syncs, which no disk ever has. That was so for 37 of 20,614 answers in 200 seeds. Those are checked against the next synced state of [the relay that wrote them](changed-checks/audit-of-forwarded-answers.md).

Three wrong guesses each gave false alarms:

- "What a mailbox refuses, it need not hold." A card of a new seat is refused before the commit, and wanted after it. So a refusal is a third answer, and is asked again.
- "All that is shown is on a disk." A proof for a device can be news in the very round whose commit removes that device, and so be dropped before any sync. The commit in two sites counts for it.
- "All goods pass a link." A liar drops some in, and the disk that had synced them was emptied before the audit first saw them.

The audit's first real find was the commit that ends a journal, which was confirmed and shown with no sync at all: 29 of 60 seeds of `--kind deletes` failed, and `check_history.py` could not have seen it.
`tests/node/cells.rs` plants three faults, by starting a twin as a lone relay, and requires the audit to name each.
Of four bugs planted in the rounds, the audit names three, in seeds 0, 0 and 6. The fourth, `an-old-disk-is-trusted`, shows only as a stall in seed 11.

## Sites

A cut or silent site **stalls** its links, as TCP does. Breaking them at once would hide each frame that arrives late.
On real processes a snapshot keeps every file alive under a hard link, since a relay replaces its `origin` at each start and would notice a copy.

## Figures

All are of development builds, on a machine with a load of 20 to 150 on 32 cores.

`scenarios/faults.toml` was played with site 0 down from day 0.3 to 1.3 and site 1 from 1.8 to 2.4, in place of its relays' outages. No run had a violation.
Its seed puts a few vaults back from copies, and those phones then refuse 9% of the due saves whatever the servers do. So it was also played with `faults.restore_everything=0`.

| Saves on time | One cell | Three separate relays |
| --- | --- | --- |
| `sim` | 88.3% | 88.3% |
| `run --speed 10`, with 10 s of slack | 85.8% | |
| `sim`, no vault put back | 97.4% | |
| `run --speed 10`, the same, beside seven tests of cells | 93.7% | 98.1%, at another time |
| Both at once, at a load of 30 to 140 | 95.7% (93.8% with no slack) | 94.6% (93.0%) |
| Both at once, at a load of about 25 | 98.2% (96.7%) | 98.6% (97.1%) |

So the share follows the machine's load, and the cell is level with separate relays. Ten script seconds of slack are one real second.
In `sim`, `hour-outage.toml` had 99.65% of its notes on time on one cell of three relays.

The benchmark's `pauses 3` has 24 phones save through the two other sites. The longest pause in their confirmations was 20 ms when a site died, 19 ms when it froze,
20 ms when it was cut off, and 51 ms with no fault. An earlier run gave 36, 24 and 82 ms, and failed in the cut: that began 2 s after another site had thawed, and a relay said `Elsewhere`.
Most likely TCP had yet to resend, so the benchmark now waits between faults.

## Leaving a silent site

A phone kept a link to a frozen site for 10 s.

| Option | Verdict |
| --- | --- |
| Ask the kernel for unacknowledged bytes | Rejected: it is not portable, and a load balancer acknowledges for a frozen relay. |
| Dial again after 1 s without an answer | Rejected: a healthy relay holds a confirmation back for 2 s. |
| Probe after 0.5 s, and dial beside the link after 1 s | Chosen. Relays of every release answer a probe at once. It costs two small records when an exchange ends in silence. |

The phone first allows the time that its bytes would take at 8 KiB/s, so that no slow upload is cut, and each dial doubles its patience, so that a busy service gets few.
With 18 real devices saving while a site froze, a save reached its first guardian within 1.47 s at worst.
A guardian that only listens still probes every 15 s, so the slowest acknowledgement in `twins::a_site_freezes_and_wakes` was 11.0 s before and 10.8 s after.
