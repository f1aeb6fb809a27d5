# Scrubbing and repairing in short wakes

**Decision:** a wake does not end until it has read its share of the store. A repair rebuilds only the journals that lost
a row, in steps that are each committed.

## The problem

A scrub began 3 s into a wake, and a wake with little news ends sooner. After 65 daily wakes a guardian had not found a flipped
bit, and went on giving receipts. A scrub also read 32 MiB a day at most, which is two thirds of what 1.5 GB needs. And a
repair rebuilt every journal inside `open`: 10 s for one of 527 epochs, and from the start after a kill.

## The scrub

The phone owes a share of its store for the time since it last read, such that a pass takes 25 days. It pays 1 MiB in each
flush, from the wake's first moment, when it would otherwise only wait for the network. The wake waits up to 10 s for
it, and what is unpaid stays owed. So a phone that wakes once a week reads a week's share.

It goes by the wall clock, unlike the waits that protect someone. Reading early harms nobody, and the steady clock misses the time
that a phone was off.

## The repair

| Option | Result |
| --- | --- |
| Fetch just the lost rows | Not built. The store knows only a range of keys, and summaries, shelves and covers all rest on those rows. Each table would need its own mending. |
| Rebuild without checking signatures | Not built. It would be quicker, but still unbounded, and a repair is also the cure for rows that a bug wrote. |
| Rebuild while peers refill the same journal | Not built. A device would report its pending saves as lost before it had come to them. |
| **Rebuild in steps, with the journal out of the sync** | Chosen. |

The old rows act as a peer. Each run and statement is deleted as it is taken in, so the rows themselves say where to go on, and
there is no cursor to store. A step is 20 commits, 200 statements or 1,000 small runs. Opening does five steps, which
finishes most journals. The other journals sync as usual meanwhile.

0.5.0 cut out the damaged rows first and rebuilt afterwards, so its vault had to note that a repair had begun, and a backup
from between the two had to be caught. Now the cut and the list of journals to mend are one commit, and that state does not exist.

A salvage reads every inner page, but only 64 MiB of leaves around each place where damage was met. That place is kept in a
file, so a kill cannot hide it. If the store knows of no damage, a row was wrong in some other way, and every journal is rebuilt.

## Limits

- The facts after a lost run in the same log are fetched again, though they were sound.
- A draft that is hit has no genesis to rebuild from, and loses its saves.
- A phone that is never online does not scrub.
