# Overload: go by waiting time, not by counts

This design was replaced in 0.6.0: see [wire-3.md](wire-3.md).

**Decision:** a node admits a transfer by how long its work has been waiting, serves one link to the
end of its window, lets small transfers pass, and books a time for each peer that it turns away.
A gateway also lets whole phones in only as fast as the relays answer.

## The problem

On 90 machines, 10,000 guardians returned to 10 relays within 10 s. Relays delivered under a third of
what they had in a calm storm, gave 1.6 million `busy` answers, and the backlog never cleared
([scale-runs.md](scale-runs.md)). The overload benchmark had shown nothing, because it only *sends*
to a relay, on a fast link. There, with default limits, no peer was ever answered `busy` at all.

## Finding it

`scenarios/machines/overload.toml` on one machine, with the code of 0.1.0:

| Relays | Guardians | Result |
| --- | --- | --- |
| All three on a twentieth of a core | 600 | Slow, and no collapse: no `busy`, and everyone finished. |
| 100 Mbit/s each | 600 | The links ran full, with almost nothing sent twice. |
| 100 Mbit/s each | 1,600 | **706 bytes for each fact where 430 do**, and 168 s where 101 would do. |

So relays did not lack CPU there. (On real machines they did: see [below](#when-packets-are-the-limit).) A relay admitted 16,384 transfers and gave each
link one frame of 128 KiB in turn. A phone gives a pull 10 s. Once *links × frame / bandwidth* passed
that, every phone moved to its other mailbox, joined the end of that line, and was sent the same facts
by both. Those answered `busy` came back every second, each time with a full comparison.

No count fixes this. 16,384 transfers are 8 s of work at 1 Gbit/s and 80 s at 100 Mbit/s.

## Options

| Option | Verdict |
| --- | --- |
| A smaller `transfers_max` | Not built. Any number starves a fast relay with slow phones, or floods a slow one. |
| Keep everyone queued, and send keep-alives | Not built. A peer could then hold a pull for ever, which an earlier fix had ended. A phone queued at both mailboxes reaches both fronts at about the same time, and gets two copies. |
| Invite waiting peers when there is room | Not built for sending. Invitations take a round trip and half go unused, so they need pacing of their own. A receiver does this, since there the invitation is the pull. |
| Shrink the window when confirmations are slow | Not built. A crowd of slow phones looks the same as a slow relay, and would shrink it to nothing. The default went from 64 to 32 MiB. |
| **Admit by the age of the line, and book the rest** | Below. |

Booked times are three times denser than transfers have been ending, because a phone books at both
mailboxes and uses one. Too dense costs a retry, where too sparse would leave the relay idle.

A receiver has no line of its own to look at: its backlog is in sockets. So the runtime tells the node
how long each frame waited. The *least* wait of 100 ms counts, as in CoDel, so that one slow sync or
one vanished phone does not look like overload.

## Result

`tools/slow_relays.sh` as of `4d24fc9`, with three links of 100 Mbit/s, one run each, on a busy
machine. The links, not the cores, are the limit.

| | `c41de0f` | `be9439b` with the fixes below |
| --- | --- | --- |
| Until the last guardian has caught up | 170 s | 100 s |
| Share of the links' rate that was useful | 60% | 97% |
| Bytes sent for each fact | 706 | 433 |
| Caught up within 30 s | 3.6% | 9.9% |
| Said to have caught up with facts missing | 2 | 0 |
| Largest relay | 214 MiB | 169 MiB |

Serving phones strictly in order would finish 29% within 30 s. A phone needs all its relays, and each
books by itself, so most finish late. That was left: each journal's receipt goes out as soon as that
journal is in, so no save waits for a phone to finish.

## What failed

- A `busy` answer used to wipe the peer's offer. If the other mailbox was empty and agreed with the
  phone, it then said that it had caught up. The offer is now kept.
- Kept offers went stale. A slow pull was given up, the other mailbox said `busy`, and then the first
  one's facts came after all: 305 of 1,600 guardians held everything and never said so. After the first
  fix 1 still did, whose `busy` had come just *after* the late facts. No simulator had noticed either.

## When packets are the limit

**That cure failed on real machines.** On 100 of one core, 10,350 guardians returned to 10 relays within
10 s, five times the best pace of 20 a second for each relay. It should have taken about 55 s. After
300 s only 272 had caught up, with about 87% of the facts delivered: about 15% of the best throughput.
Nothing was lost, and memory stayed flat.

The relays' machines were at 100%, a quarter of it the relay and the rest a network tunnel that costs
about 100 µs a packet. Each guardian took about 1,700 packets each way, against 150 in a calm storm, and
there were 2.5 million `busy` answers. Frames waited 5 to 10 s for the node, so pulls timed out and
moved. All five guardians of a journal were online throughout, so each receipt was pushed to the others
and set off comparisons. Pacing *transfers* does not help when talk about them is the load.

To repeat it on one machine, `overload.toml` ran with 8 hosts and 10 relays. For the storm the relays
shared one core, and a preloaded library made each of their socket writes burn CPU. The best time is from
the same guardians spread over 55 s or 110 s, which also fills the core. One run each, on a busy machine.

| Until 1,600 guardians have caught up | No added cost | 200 µs a write | 600 µs a write |
| --- | --- | --- | --- |
| Best | Not measured | about 59 s | about 128 s |
| All in 3 s, without the gate | 34 s | 92 s | **835 of them after 300 s** |
| First gate | 21 s | 93 s | Not measured |
| The gate as it is | 20 s | 87 s | 182 s |
| The median guardian, without and with it | 30 s, 8 s | 84 s, 48 s | 300 s, 93 s |

So the collapse is gone there, but 66 to 70% of the best misses the aim of 80%. Once the first 25 s are over,
in which every phone shakes hands, the rate is 75 to 80%. Spread over 13 s, which is ten times the best pace,
the last column took 194 s, or 66%. The loss was not traced:
waiting phones dial again every 50 s, and a phone's second gateway lets it in after the first.
On a minute of `cohort.toml` with 10 relays, 769 of 773 saves were on time both with and without the gate.
**It has not run on many machines.**

| Option | Verdict |
| --- | --- |
| Each relay turns new links away with a booked time | Not built. A guardian needs nearly every relay, so it would stay online, half served, until the last. Each refusal costs a handshake, and booking needs a rate. |
| Go by the wait in the node's own queue | Not built. The delay may be in a tunnel or a socket, or at the relays behind the gateway. |
| Time a phone's own first answers | Not built. One slow phone could then close the gate on all. |
| First gate: a waiting connection is not read, and rounds are 100 ms | It had to be pinged every 3 s, and a phone's two gateways let it in at different times. |
| **A waiting connection is silent, and comes in when its phone speaks** | A phone that one gateway has served sends receipts by the other, so the two need not agree. |

In the overloaded runs a few guardians said that they had caught up with facts missing: 9 and 3 without
the gate, 1 or 2 with it, and 12 on 1,000 machines. A phone gave up a stalled pull and forgot the offer.
The answer then came after all, and passed for a comparison that had left nothing to fetch. `73b5d54`
mends that, with a test that failed before. One more run of the last column and one on slow links then
showed none, and the former took 170 s. That is little evidence against other causes.

## The gate with gathering

Three changes followed: [gathering](gathering.md), no handshake for a dialler that has left (`4287089`), and
rounds that narrow in proportion to the delay (`d0bf079`). Halving had taken four rounds to undo a first
that was too wide.

The method is the one above, with 1,800 guardians on 9 hosts. A library that is preloaded into the relays spins
for 600 µs of CPU in each `writev` and `send`, and `taskset` moves all ten to one core as the storm starts. The
best time is that of the quickest spread of arrivals, which was 90 s of the four tried. Runs of a row shared a
busy machine, each on its own core. Times are in seconds.

| Code | Best | All in 11 or 13 s | The same on the disk's core | Others |
| --- | --- | --- | --- | --- |
| 0.2.0 | | 200 | | |
| `b036db1` | 116 | 128, 130 | | On the disk's core, 158 in 3 s and 134 in 70 s |
| `e8155cb` | 124 | 136 | 150, 158 | |
| `d69863d` | 132 | 146, 148, and 144 for `b036db1` | 206 | |

So ten times the best pace keeps 89 to 92%, where 0.2.0 took half as long again. The slow runs were all on the one core that takes
the disk's interrupts. That was noticed afterwards, and no best time was taken there, so they stand as 64 to 83%.
The rest of the loss is probably handshakes: a waiting phone dials again every 50 s.

On `ace88d2`, two at a time, the best was 138 s. All in 11 s took 158 s, and 168 s on the disk's core. That core's own best was to be
taken too, but other work reached the disk in the run's last minute, and its 192 s mean nothing. An earlier try, on `11a6d03` while the disk
was saturated, took 148 s for 11 and 174 s for 90, and its run on the disk's core was stopped after more than 210 s.

On three links of 100 Mbit/s nothing changed: 132 s for both versions, side by side. That is 83% of the links' rate,
which `slow_relays.sh` now shares between both directions.

## One mailbox at a time

Both mailboxes pulled a large value at once, so on a paced link of 20 Mbit/s a save of 50 MB was
acknowledged after 1.92 times the link's time. A phone now answers the second `busy` while the first is
confirming, and stays awake until both are filled. A first mailbox that stops costs 3 s.

## Overload from the app

The promise check saw one phone at 60 of its 64 MiB (its finding 19). Each streamed put gathered 8 MiB before it asked
for a place in the queue, and `serve` read a message from every command at once. The overload benchmark loads a phone only
through its peers.

| Option | Verdict |
| --- | --- |
| Take the place in the queue before gathering | Not built. Two idle uploads would then have every other call answered `busy`. |
| Wait for one of a few blocks | Not built. An app that writes to three uploads in turn would deadlock. |
| Two blocks, and the rest pass their pieces on at once | 52 MiB with 24 puts. But two blocks fill the queue, so small calls can still be answered `busy`. |
| One block (`11a6d03`) | 46 MiB with 128 puts. But an idle put kept the block, and a second reader's `put_from` of 16 MiB then synced every 64 KiB: 1.0 to 1.5 s, not 0.06 to 0.25. |
| **10 MiB that puts share as they fill it** | Below. |

`serve` also takes only four large calls at a time. At first a suspended command kept its turn, and four of them froze the rest.
One that stops for 1 s now gives it up.

`kinfold put --file` through `serve`, three runs each:

| At once | Before | After |
| --- | --- | --- |
| 1 of 32 MiB | 28 MiB, 244 to 258 ms | 34 to 43 MiB, 252 to 272 ms |
| 2 of 32 MiB | 39 to 47 MiB, 292 to 316 ms | 43 to 53 MiB, **368 to 447 ms** |
| 32 of 8 MiB | 322 to 328 MiB, 1.0 to 1.1 s, up to one `busy` | 45 to 47 MiB, 0.8 to 1.2 s |
| 128 of 8 MiB | 1,184 to 1,224 MiB, 4.7 to 5.1 s, 7 to 11 `busy` | 53 to 54 MiB, 4.8 to 5.3 s |

### Suspended commands

That left two flaws in 0.4.0, the promise check's finding 20. Each four suspended commands cost the next one a second, and past
12 they failed. The cause was that `serve` waited for a client while it held a turn and a large frame.

| Option | Verdict |
| --- | --- |
| A shorter patience | Not built. The wait still grows with their number, and a busy machine looks suspended. |
| Only frames that fit the socket's buffer | Not built. It suits pieces of a value, but not a chain, a key's history or the 4 MiB of an import that share a flush. |
| Drop a stalled frame, and have the client ask again | Not built. It still needs a patience. |
| Spill a stalled frame to disk | Not built. It is plaintext, and the disk may be full. |
| **Put a large body in a memfd, and then send its length** | Chosen. `serve` never waits amid one, so the timer and the second kind of turn are gone. |

Release builds without link-time optimisation, on the shared VM at a load of 45 to 70, three runs each. To catch every command amid
a piece of a 4 MiB value, `serve` was stopped until each had made its call, and went on once all were suspended. A `list` began at that moment.

| Suspended | The `list` in 0.4.0 | Now | Whole on resuming, in 0.4.0 and now | Peak of `serve` in MiB, in 0.4.0 and now |
| --- | --- | --- | --- | --- |
| 32 `get` | 8.0 s | 44 to 53 ms | 12 or 13, all | 41 to 43, 23 to 24 |
| 64 `get` | 16.1 s | 59 to 106 ms | 12 to 15, all | 41 to 42, 24 to 25 |
| 64 `put` | 16.0 s | 229 to 382 ms | 12, all | 41 to 44, 38 to 44 |
| 500 `get` | Not measured | 437 to 676 ms | All | 27 to 28 |
| 250 `put` | Not measured | 485 to 904 ms | All | 54 to 57 |

What is left of the wait is those commands' own calls, done once. A second `list` took 4 to 12 ms, but 161 and 259 ms in one run of each
of the last two rows. A `get` of 32 MiB took 67 to 124 ms, against 64 to 220 (seven runs).

The price is that each command that moves a large value keeps 1 MiB of shared memory until it ends, or one batch for an `import`. No process's
resident size shows it: the 500 held 501 MiB. A control group would charge a reply's pages to `serve`, which writes them. And `ulimit -f`
applies to a memfd, so under `ulimit -f 100` a large `get` into a pipe now fails when it works alone.

### Idle and parallel puts

In 0.4.0 only a put itself could store what it had gathered, so idle ones kept the room. And two active ones got less than a block each.

| Option | Verdict |
| --- | --- |
| Send each piece on at once, and do not wait for its flush | Not built. A slow reader would cause a sync for each piece. |
| Answer a block without a flush | Not built. The driver has no call that is answered before it is durable. |
| One room of 8 MiB, and the put that finds it full has every block written | It cures the idle case. But all puts then wait for the same flush, and two took a median of 512 ms, as in 0.4.0 (527). |
| **The same, and the room fills again during the flush** | 321 ms in that series of seven, where 0.3.0 took 435. The put keeps the flush's result for later, so that a failure keeps its cause. |

The guess was that two puts were slow for their smaller blocks. Whole blocks did not help: what 0.3.0 had was one put gathering while the
other was flushed. The same builds and machine took turns at a load of 48 to 76. These are medians and ranges in ms, and all but the first two rows
are `kinfold put --file` through a fresh `serve`.

| | Runs | 0.3.0 | 0.4.0 | Now | Peak in MiB, in 0.4.0 and now |
| --- | --- | --- | --- | --- | --- |
| `put_from` a file of 32 MiB | 5 | | 186 (120 to 223) | 175 (103 to 191) | |
| The same beside four idle puts | 5 | | 3,196 (2,998 to 3,997), 512 commits | 163 (106 to 194), 5 commits | |
| 1 of 32 MiB | 7 | 309 (222 to 345) | 328 (192 to 402) | 264 (157 to 277) | 44, 40 |
| The same beside two idle puts | 7 | 239 (159 to 351) | 360 (264 to 495) | 202 (162 to 233) | 32, 41 |
| 2 of 32 MiB | 25 | 383 (245 to 608) | 436 (328 to 672) | 377 (250 to 619) | 62, 44 |
| 32 of 8 MiB | 3 | | 1,534 (1,342 to 1,705) | 1,089 (990 to 1,103) | 51, 41 |
| 128 of 8 MiB | 3 | | 5,865 (5,801 to 7,069) | 4,130 (3,687 to 6,085) | 61, 49 |

So two puts are level with 0.3.0 again, within much noise. In another series of seven the medians were 334, 469 and 374. The gap of 0.4.0 was
14 to 40%, by the series.
