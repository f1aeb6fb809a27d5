# Overload of a cell

## The problem

On real machines, one cell of three relays with 8 cores carried 150,000 links and 2,370 saves a second. When a site was
cut off, 50,000 phones dialled the other two at once. No save was confirmed for the 220 s that were left, though the site
came back after 45 s. Up to 125,000 mailboxes waited for rounds, and 5.6 and 10 million rounds failed on the two relays.

Each question joined a round as it came. The line bounded only the work after that round. So once the queue was longer
than the 2 s for which a phone waits, every reply came too late, and every phone heard `busy` and asked again.

## The trial

`cargo bench -p kinfold --bench relay -- burst 12000 PROGRAM` keeps each relay of a cell on one core, behind three that
only forward. It freezes a site, and 12,000 guardians then ask about 30 of 72,000 journals each, and again about 10 s after
each answer. That is about twice what the cell can serve. Meanwhile 50 devices ask and save, 100 times a second if
nothing delays them. A save's time includes its handshake and its question. With 4,000 guardians nothing collapsed.

All figures are of debug builds (`opt-level = 1`), for the 40 s after the fault, on 32 cores with a load of 60 to 140 from
other work. They show whether a cell collapses, and no small gain. Each row is one run.

| Program | Saves | Longest pause, s | p50, s | p99, s | Guardians served |
| --- | --- | --- | --- | --- | --- |
| Before | 13 | 29.6 | 39 | 40 | 1,207 |
| | 20 | 10.9 | 38 | 40 | 1,611 |
| | 25 | 14.9 | 35 | 40 | 2,472 |
| The door alone | 1,020 | 2.9 | 1.1 | 6.8 | 20,498 |
| | 971 | 2.3 | 1.1 | 7.5 | 21,975 |
| The same, at a load of 143 | 118 | 4.4 | 11 | 36 | 8,534 |
| And two later changes | 1,025 | 1.3 | 1.1 | 7.0 | 23,088 |
| The same, and the frozen site comes back empty after 9 s | 970 | 1.8 | 1.2 | 6.1 | 19,126 |

Before, up to 72,000 mailboxes waited on one relay, and 940,000 of its 1.4 million rounds failed. With the door, under 6,000 waited and none failed.
The two later changes are that a commit wakes each link once, and that a wake which has begun goes ahead. They were not
measured apart. The trial's guardians ask only once on a link, so the second cannot show in it.

## The rule

The line begins at a **door** (`relay/line/door.rs`). As many questions may wait for rounds as have passed in the last
second. So they wait for about a second at most, whichever of the disks, the network, the twins or the relay's own cores
is slowest, and nothing has to know which. While rounds are quicker than that, the room grows by itself.

New wakes with many journals may fill half of the room, other questions three quarters, and those behind goods all of it.
A refusal is the usual `busy` of 500 ms, which phones of 0.9.0 double and spread. It takes no lock of a mailbox or of the twins.
One verdict holds for a whole frame, so nobody gets half a wake.

Goods always come in. No answer shows that a leaver's parting word is missing, so dropping what is ahead of a question would lose it.
They bound themselves: a phone whose save is late hears `busy`, and must then pass the door before it goes on.

A save takes 1.1 s in the trial because its question and its goods each wait for the half second of work that is let in.

## What did not help

In these runs 16 or 32 busy loops shared the core of each relay that served.

| Program | Loops | Saves | p50, s | p99, s | Guardians served |
| --- | --- | --- | --- | --- | --- |
| The door alone | 16 | 36 | 30 | 41 | 173 |
| And the two later changes | 16 | 484 | 3.2 | 6.6 | 3,758 |
| And threads of their own | 16 | 473 | 3.3 | 6.7 | 3,370 |
| And longer waits too | 16 | 480 | 3.3 | 6.1 | 3,600 |
| With the two later changes | 32 | 188 | 6.5 | 26 | 1,080 |
| And threads of their own | 32 | 109 | 8.9 | 32 | 618 |

- **Threads of their own** were a second runtime for all connections between relays, so that rounds and trunks' probes would not wait behind
  the phones' tasks. The third and fourth rows were run before the second, and seemed to prove it. It may still help on many cores, which was not tried.
- **Longer waits** grew with the refusals of the last second, up to 3 s. Without loops that gave 1,135 saves against 1,025, and no fewer
  refusals. The phones' own doubling does the same.
- **Scans of all open rounds** were suspected. `give_up_ms` runs only in simulators, `give_up_rounds` and `time_bulk_lane` once a second, and
  `settle_all` when a twin's standing changes. A profile of the collapse is flat, led by the allocator and look-ups in trees, with 12% on the
  thread that tends. The door bounds what they scan, so they are unchanged. One core cannot show contention for a lock.

## What is left

- The room is never under 4,096, so that an idle relay takes a link's 2,048 journals at once. A relay that passes under about 1,000 questions a
  second cannot end half of that in time. That is the likely cause of the rows with 32 loops. In the first row with 16, its trunks also ended, and their phones dialled again.
- A twin that lags is still offered every round, and a pull beyond `TWIN_PULLS_MAX` still lets its stake run out.
- The door has no ranks, and sends no crowd off. A guardian that it refuses keeps its link.
