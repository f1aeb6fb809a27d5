# A window that grows, and turns at a relay's places

This design was replaced in 0.6.0: see [wire-3.md](wire-3.md).

**Decision:** a link's window starts at 1 MiB, and follows its path up to 2 MiB from a phone and 4 MiB from a relay. A peer
that has been refused a place for 3 s is given one.

## The problem

After [urgent frames](urgent-frames.md), the [promise check's](promise-check.md) finding 17 still had guardian changes of 93 and
107 s, of the 120 s allowed. The records showed only that the newcomer's count rose, so the cause was taken to be arithmetic.
This time a trace of every pull, `busy` and large frame was put in a scratch build. It showed three causes, and only the first had been guessed.

| Cause | In the trace |
| --- | --- |
| One window for each round trip | A relay that runs a seventh of the time often sent just 1 MiB in a burst. |
| Places went by luck | With `transfers_max = 2`, one newcomer spent 30 of its 56 s being refused or restarted. Two long copies shut out everyone else. |
| A restarted `serve` had no priority | Clients that each held the home for 8 s kept it out for a minute. Finding 18's fix had only made it wait longer. |

With disks in memory the first cause hardly shows, since phones then confirm within the relay's burst. That is how earlier
measurements missed it.

## The window

| Option | Verdict |
| --- | --- |
| A fixed 4 MiB | Not built. At 2 Mbit/s a vote would queue for 17 s, and eight slow phones would hold a relay's whole window. |
| Both mailboxes send at once | Not built. A log is stored in order, and one log has nearly all the bytes. |
| Grow while the round trip stays near its least | Not built. A peer that is stopped now and then looks like a queue, and that is where a larger window helps most. |
| Grow while confirmations come in bunches | Not built. A kernel that paces its packets spreads them over the round trip. |
| **Twice what the path delivers in the longer of the two: the least trip, or the longest silence** (`074e4c8`) | Below. One formula grows and shrinks it. |
| The same, but only into room that `window_bytes` has left | Under the check's `--narrow` that is the fixed window, since `window_bytes` is 128 KiB there. |

The last row matters for reading the figures. A turn may pass `window_bytes` by one link's window, so a relay under `--narrow` may now have
4.1 MiB unconfirmed, and not 1.1. The check's settings are the same, but they bind less. That was accepted because an operator sets a small
window for a slow line, where it does not grow, or for memory, where it costs 3 MiB once. `link_window_bytes = 1048576` gives the old bound.

A relay stops at 4 MiB, which is all that Linux buffers for a socket by default. A phone stops at half of its own window, so
that one dead mailbox cannot block the other.

`cargo bench -p kinfold --bench network -- recovery`, three runs each on a busy machine, in seconds:

| 50 MB | Link | Fixed | Growing | The link needs |
| --- | --- | --- | --- | --- |
| Recovery | 100 Mbit/s, 300 ms | 16.8 | 6.3 to 6.4 | 4 |
| A save, until acknowledged | | 16.3 to 16.5 | 9.2 to 9.3 | 4 |
| Recovery | 20 Mbit/s, 60 ms | 20.5 | 20.5 to 20.6 | 20 |
| A save, until acknowledged | | 21.1 to 21.2 | 21.2 to 21.4 | 20 |

Then three journals of 80 MiB each changed a guardian at once, under the check's load, kills, crowd, slow trunks and stopped relays.
Six runs at a time, half of each kind, shared the cores and a real disk. Times are the range of all changes, in seconds.

| Code | Cores | Limits | Runs | Fixed | Growing |
| --- | --- | --- | --- | --- | --- |
| `074e4c8` | 12 | Default | 1 | 37 to 53 | 12 to 16 |
| | 12 | `--narrow` | 2 | 17 to 56 | 31 to 44 |
| `cb3008f`, against 0.4.0 | 12 | Default | 3 | 16 to 32 | 8 to 20 |
| | 12 | `--narrow` | 3 | 25 to 44 | 14 to 37 |
| | 4 | `--narrow` | 3 | 104 to 141 | 54 to 95, and **126 to 140** in one run |

In the last row six whole clusters share four cores. No window helps a machine that is short of CPU.

### What went wrong

Every test of the first formula had one link. A second reader gave a guardian 12 backlogs on different relays, behind one line of 8 Mbit/s.
Each link took the others' bursts for silence, all grew, and pulls timed out in the queue and were repeated. **In memory, seven such backlogs took 303 s and
303 MB, where the fixed window needed 140 s and 140 MB.** A sender cannot tell that queue from a stopped peer. So at most 1 s of a round now counts as
idle, and all growth on one path adds 2 s to its queue at most (`cb3008f`). The price is that a round trip of 2 s or more gets no growth.

On real sockets that reader had one run of each: 273 s against 169. A third reader made eight of each after the fix, and got 168 to 323 s against
169 to 284. So the fixed window had always fetched facts twice there, in over half of the runs. Ten links with 1 MiB each queue for longer than a pull's 10 s.
A phone now keeps a pull for up to 30 s while its other links are bringing facts. Fewer pulls at once would also cure it, but would cost every short
wake round trips.

The second reader found that two guardians which vanished with grown windows held all of a phone's. A link now grows only while the others use
under half of the node's window. And a path that suddenly slows to 2 Mbit/s still has 4 MiB to drain, so one save waited 17 s and not 4.6. That is left.

## The places

| Option | Verdict |
| --- | --- |
| A line of refused pulls | Not built. Each place would stand idle until the next peer came back, and most pulls need it only for a moment. |
| Keep the refused pull, and answer it later | Not built. That is a larger `transfers_max` under another name. |
| One place more for a peer that has waited | Not built, for the same reason. |
| **After 3 s of refusals, a transfer that has had 3 s gives way, and the last place is kept for such peers** (`5e64954`) | Below. It does nothing under `transfers_max`. |

The same changes under `--narrow`, three runs each, with the growing window:

| | By luck | With turns |
| --- | --- | --- |
| Each run's longest row of five or more refusals, s | 13, 20, 26 | 12, 13, 14 |
| The nine changes, s | 15 to 50 | 17 to 35, and one of **78** |

A phone that gave way then ended its wake with the upload half sent, as it always had after answering a pull with `busy`. It now waits to be asked again.

So it trims the tail and makes copies no quicker. Peers that are all owed a place still race for it, and a restart forgets the debt.

The 78 s was the third cause: the owner's `invite` could not open the home. A `serve` that waits now locks a second file, and commands
leave the home alone while it does (`602fb4e`).

## What else it showed

The benchmark's phone stayed awake for 12 s after its save was acknowledged, in five of six runs, with either window. Since 0.4.0 a phone waits
until each mailbox has pulled what it lacks, and the second was pulling from a guardian. The first cure dropped the offer of settled
facts (`c57c341`). Two readers showed that the mailbox then drops a new save which follows from them, and the wake ends without it. So the offer
stands, and is only ignored while nothing is pending (`cb3008f`).

## What it cost

The main benchmark had 2.3% fewer facts for each CPU second than 0.4.0 in three alternating runs, at the median. With the order swapped, on a crowded
host, 0.5.0 was ahead in two pairs of three. In the simulator the two differ by 0.06% of instructions, so any real cost is outside the core. The change from
`writev` to `sendmsg` was not timed apart.

## What is left

The independent check's longest guardian change fell from 107 s to 62. A copy still takes time in proportion to its size. At 4 MiB for each burst of such a relay, a full journal of 256 MiB needs about 50 s if it has
the relay to itself, and twice that if it shares.
