# A save on a service

**Result:** with members online on several relays, a save's median wait over its floor fell from 200 to 85 ms on one machine. **Both targets are missed.** In a load of 20 s, 98% of saves are on time, and not 99%.
A save costs the servers 1.7 times what it costs two relays of 0.7.0, down from 2.0, and not the same. `docs/figures.md` of 0.9.0 has the latest runs.
[a-commits-waits.md](a-commits-waits.md) has what came next.

## Why saves were late

On real machines only 84% of saves were on time at the plain peak, and the median was 0.8 s over its floor. `scenarios/machines/together.toml` is that load at a quarter of its size. On a busy machine it gave 90 to 92% and 0.5 to 0.7 s, and on a quiet one 95 to 98% and 0.2 s.

The notes and confirmations that wait 2 s were suspected, but no acknowledgement waits for them. The cause was the number of hops. A save passed these on its way to a guardian on another relay, and the receipt passed them again:

| Hop | Before | Now |
| --- | --- | --- |
| The first relay commits | One commit in 25 ms | One in 10 ms |
| Its news leaves, among 6 relays | One message in 48 ms | One in 5 ms |
| The second relay reads the head | A query for each journal, on another thread | Its next commit returns all such heads |
| It passes a barrier | A commit | The same commit |
| The phone hears `Changed`, and asks | A round trip to the phone | The relay pushes what is new |
| The answer passes a barrier | A commit | |

**That load is a hard test.** It lasts 20 s, and a save is late if any of four windows closes while it is on its way. So each 100 ms of waiting costs about 2% of saves. With phones 60 ms away, two round trips alone would cost more than 1% (estimate).

## What each change gains

The first table is `together.toml`, at 350 saves a second. Each row is one run with two loads, on a machine whose 32 cores were all busy. Three relays on folders gave 99.5% and 90.5% there, so only large differences count, and much of the first step's gain may be noise.

| Step | On time, % | Median over the floor, ms | CPU ms a save: relays and databases |
| --- | --- | --- | --- |
| Before | 89.9, 92.4 | 690, 470 | 6.6, 7.5 |
| Heads from the commit, pushes, slabs, and news each 24 ms | 97.6, 92.5 | 200, 350 | 5.8, 5.5 |
| The same again | 97.9, 95.9 | 180, 210 | 5.8, 7.1 |
| A pace of 10 ms after a commit that lost a quarter of its swaps and checks | 97.7, 95.8 | 200, 200 | 5.7, 5.6 |
| That share judged over 100 mailboxes, and no waits for locks | 98.8, 98.1 | 89, 89 | 9.0, 8.6 |

The simulator has no disks, so it shows the hops by themselves. With all phones online and 60 ms away, the median wait fell from 287 to 173 ms. Separate relays take 125.

On real machines, with 9 relays and before the last two changes under "What failed", 91% were on time, and the median was 0.5 s over its floor. A commit took 20 ms there, and a save waits for about ten (estimate).

The second table is `cargo bench --bench relay -- saves`, at 1,389 a second, where nobody listens. Each row is one run on the same busy machine.

| Step | CPU ms a save | Log, KB a save | Commits a save |
| --- | --- | --- | --- |
| Before | 1.36 | 4.2 | 0.12 |
| Slabs, and receipts taken on the thread that read them | 1.26 | 2.2 | 0.12 |
| Up to 50 ms between commits while few swaps are lost | 1.01 | 2.2 | 0.06 |
| A later build with other changes too, under a heavier load | 1.58 | 2.8 | 0.07 |

**Slabs.** A full tail used to go into a new base, which with its facts has about 24 KB. That happened every few saves, and each listening relay then fetched the base. Now the tail becomes a *slab*, an immutable row of its own.
A head has four at most, and its base is written again only with a new leaf. A save folds the tail at 2,500 bytes and a receipt at 3,750, so a returning guardian seldom folds one. A head is no smaller than before.

In `together.toml` the primary sends 24 to 27 KB a save, of which 11 are its log. It sent 144 KB on real machines before bases stayed at home. A backlog of 15 facts a batch writes 1.5 times its bytes of log, with slabs or without.

All changes together, in turns with 8414cf58, on `together.toml`. In the last run of the new code, the machine's host withheld 573 s of CPU.

| | On time in a load of 30 s, % | In one of 20 s | Its median over the floor, ms | Its servers' CPU ms a save |
| --- | --- | --- | --- | --- |
| 8414cf58 | 97.7, 98.0, 97.6 | 95.1, 94.8, 94.6 | 210, 200, 200 | 8.3, 7.7, 8.4 |
| After | 99.1, 98.9, 97.3 | 98.2, 98.2, 80.7 | 83, 84, 980 | 7.9, 8.3, 8.0 |

## What it costs

- **The quick pace costs CPU:** about 1.1 cores more for 6 relays and their cell, whatever the load. It is used only while many members are online together. In life a phone is online 1.4% of the time, and not 29%.
- **The slow pace costs time:** 12 ms more for each commit on average, and a wake waits for one or two.
- A push may repeat what a phone has, since a relay starts from the last state that it knows to be committed.

## The limits

These are of the run that took 1.01 ms. The first two rows come from a profile, which missed 0.12 ms of the relays' time.

| For one save at the peak, with no listener | CPU ms on the busy machine | Bound by |
| --- | --- | --- |
| The relay's own work: TLS, signatures, intake | 0.30 | What one relay on a folder does too |
| Its threads that talk to the cell | 0.15 | One read for each wake, and a wake-up for each answer |
| The primary | 0.29 | 1.3 swaps of 0.025 ms, 0.5 heads read, and its share of a commit |
| Two standbys | 0.16 | A flush each for each commit |

A commit costs all servers together 3 to 4 ms whatever it holds, mostly in wake-ups and flushes. So the second folder relay, which a service saves, has to pay for three databases.
That works only with far fewer commits, which means longer waits, or fewer and larger relays.

## What failed

- **Judging the pace by the last commit** gained nothing. Commits took turns: one fetched news and lost, and the next had only the answers and won.
- **Returning lost heads inside the commit** held row locks while the answer crossed the network. On real machines, all relays then waited in a line, and commits took up to 1.8 s. Loopback had hidden that.
  A locked head now counts as lost, and a second statement reads the heads. The confirmation comes after both, so two sites have what was read.
- **The confirmation took a second round trip** in 38% of commits, because the primary had flushed other relays' commits meanwhile. It now waits on the server. The gain was not measured.

## Why a found head needs no barrier of its own

A head that can be read has been flushed by the primary, and the commit ends only once a standby in another site has flushed as far. So listeners may be shown it at once. A question still needs its own check.
In `tests/agreement/swaps.rs`, showing a head from any read breaks the invariant, and so does showing it before the commit has ended.

## Not built

| Idea | Why not |
| --- | --- |
| Receipts as rows of their own, with no swap | Three guardians' receipts take three rounds, and 17 to 23% of swaps are lost. This is the largest wait that is left, but the summary of a journal is derived from its receipts. |
| The new layer in the news itself | It saves one commit each way. But the primary would send each save to every relay. |
| Reading a cold head in the next commit | It saves about 8% (estimate). In a large cell each commit would wait for the disk. |
| One `UPDATE` for all swaps | A swap takes only 0.02 to 0.03 ms as it is. |
