# Retiring the logs below a base

**Decision:** once a replica holds a base, it stops naming the logs of the devices that had left by then. The base
stands for them. This changes R9, and the shares of logs in R16.

## The problem

Every device seat starts up to two logs, and 0.5.0 named all of them for ever: in each closing, summary and pull, in the
vault, in the journal's summary row, and as a position in each run's row. One identity replaced its device's key again
and again, and wrote in both lanes each time:

| Logs | An epoch on a guardian, 0.5.0 | Now | A guardian's vault, now |
| --- | --- | --- | --- |
| 4 | 7 KB | 7,302 bytes | 2,108 bytes |
| 54 | | 7,344 | 2,215 |
| 264 | 88 KB | 7,448 | 2,607 |

The vault of 0.5.0 reached 22 KB, and it refused saves after 533 keys. The same run now ends at 800 keys and 1,600 logs
because it is told to, with the vault at 1,615 bytes from the 100th key on. What still grows above is the guardian's list of its last 16 answers.

## The rule, and why it is safe

A base for epoch B has as ancestors every fact that is ever acknowledged in an epoch before B:

1. Such a fact has t receipts or closings. The base carries t closings, so one guardian is in both sets.
2. That guardian's closing has the fact below it, or else names an earlier base for the fact's device. By induction that
   base has the fact below it, and its author was still a device after the fact's device had left.
3. The new base names each head of its closings, unless an ancestor is already a base for that head's device.

A device that had left by B can have nothing acknowledged later (R4). So a closing that names the base needs no head in
that device's logs. What it leaves out is below the base, or is an orphan that no quorum will ever count.

The base need not be settled. Whoever takes over from that closing must hold the base, and so all below it. That
makes "retired" a function of the facts held alone, which the digest of a replica needs.

| What | Names |
| --- | --- |
| A closing, and what the vault says that a guardian holds | The tips of the devices that no base has passed |
| A summary, an offer or a pull | Those, and the orphans, which still travel |
| A shown view, a deal, a compaction | The settled heads that are below no other |
| The summary row, and each run's ancestors | Their difference from what is retired |

## Options

| Option | Why not |
| --- | --- |
| Retire under a *settled* base | To a new replica nothing is settled, and two replicas with the same facts would name different tips. |
| Stop syncing orphans too | Old receipts and closings name them, and a receipt is stored only with its facts. The shelves would never agree. |
| Keep orphans in closings, and change no rule | Each would cost 45 bytes in eight copies of every later epoch. |
| Take retired branches out of memory | Every cut and index row counts branches by position, and a read asks whether one old write is below another. Each of those would need the disk. |
| **Keep them in memory, and out of all that is signed, sent or often written** | About 150 bytes for each log: 40 KB after ten years of 26 new logs a year. |

These were argued, and only the last was built.

## What the first design missed

- **A peer that is behind cannot see what a head stands for.** It knows none of the new seat's logs, so it would send
  every retired log again. A pull therefore says which base its sender holds.
- **The reserve opened only for logs that a closing names.** A new guardian has only the commits' closings, which may now
  name the base alone. With a full quota it could never have taken the base. It now takes any departed device's facts
  from a source while a closing waits.
- **A new replica may get later logs first.** If those counted against earlier ones, it could fill up before the base that retires
  them. A generation's share now depends only on the earlier generations that no base has passed.
- **Folding the summary's cuts cost 17% of the CPU** in the first year of the benchmark, with iterator chains over every
  position. It is a plain loop now.

## Checks

The [survival model](journal-models.md) now asks the journal what each closing names.

| Story | States | Result |
| --- | --- | --- |
| A removal or a recovery, and then a recovery, with one fact | 74,446 each | Holds |
| Three recoveries, with no fact but the bases | 602,085 | Holds |
| Closings leave out a removed device's logs before any base | | A settled fact is lost |
| The room model, with two thefts of logs or of bytes | 1,925; 1,023 and 3,753 | Holds |

A property test feeds random forks, orphans and bases in two orders, reopening the journal after each. The tips must
agree, must stand for all that is held, and must come out the same from the migration of 0.5.0's rows. That finds a
journal's bases by bisection, so it reads no other facts.

The simulator's check that a closing names all that its guardian had vouched for failed 490 of 2,000 seeds, rightly: that
is the rule that changed. It now follows ancestors, and allows an orphan only below a base for its seat.

## What ten years showed

[The benchmark](../docs/figures.md#ten-years) found three costs that grew with the years, and none of them was in bytes.

- Each epoch added its receipts to the credit of every seat that had ever been, so a commit's cost grew with the square of the history. Only removals and deals do that now.
- Ranking a write read one row for each dead log.
- The look for space to free read pages of the index again and again, and took 18% of the CPU. It now reads each once.

The mean wake still took 1.9 and 2.5 times as long in year ten. A profile of each kind of wake, from disks saved in the fifth year, showed two causes.
The scrub went down the store's tree once for each row, and an old journal has many small ones. And each **survey**, a device's
search of its index for what can be freed, read that index twice. By the code, two devices made five or six a week.

Year ten against a first year that took turns with it, one run each on a busy machine:

| | A guardian's median and mean | A device's |
| --- | --- | --- |
| Before | 1.17, 1.91 | 1.37, 2.49 |
| A scrub's step is one walk. A survey is one pass, and the steps of a duty share it. | 1.24, 1.24 | 1.41, 1.53 |
| A look for space also uses the survey of a compaction's check, and waits for one that is coming | 1.16, 1.20 | 1.35, 1.35 |

A guardian makes no survey, so its gain is the scrub's. In the profile, the second row cut a device's surveys to 0.44 of their time, and the third to 0.63 of that.
The disk in memory has no checksums, so a scrub's step now costs it almost nothing. On a real store its bytes cost the same in each year.

| Not built | Why |
| --- | --- |
| Survey only the keys written since the last time | A check must also know that no live value shares a named chunk, and only the whole index says that. |
| Look less often as the index grows | Two more weeks of overwrites would count against the quota, to save some tens of milliseconds a week. |

A recovery still grows, by 3 to 4 ms for each epoch. The new device verifies every commit and statement since the genesis: in the profile, signatures were
nearly half of its time. Skipping them needs a checkpoint that the guardians sign, which would be a new rule.

## What is left

- A generation still has 48 logs, retired or not. A thief gets new seats and bases unasked, and the bound on what he can make
  a replica hold rests on that. A guardian change or a recovery renews it.
- An orphan's tip costs 45 bytes in each summary for good.
- The index numbers branches in 16 bits, so a journal can have 65,535.
