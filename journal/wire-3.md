# Wire 3: credit, two priorities and one gate

## The problem

0.5.0 shared out load by about 25 mechanisms, each added for one finding: windows for links and nodes, places for pulls and
for servings, a reserved place, turns, offers and lines of offers, retries on a relay's own initiative, paces, refills,
urgent frames, gathering, held links, echoes, bypasses, and a second gate in `net`. A third of them lived in `net`, where no
simulator ran them. A wake took five round trips, because each side first opened, then summarised, then pulled.

The root was symmetry. A relay was a `Node`, so it *pulled* from phones. A pull is state that waits on a peer who may
have vanished, and most of the list above exists to get such state back.

## The options

| Option | Result |
| --- | --- |
| Keep wire 2, and run a `Node` for each shard of journals | Not built. It gives cores, but a phone's 30 journals then span 30 shards, each with its own window, and every mechanism stays. |
| Set reconciliation (range hashes or invertible filters) | Not built. Logs are ordered, so one mark for each log says all. Only statements are a set, and a journal has about 25 recent ones: 100 bytes of tags. |
| **The phone leads, and a relay only answers** | Chosen. |

## The design

A phone *asks*: its digest, a mark for each log, a tag for each recent statement. The peer sends what is lacking, and ends
with what it lacks itself. The phone then *gives* that. A device's small pending saves go ahead of its first question, so
an upload needs no round trip of its own. A relay never waits for a phone, so it holds nothing that a vanished one can pin,
except bytes in flight.

Three mechanisms remain, all in `kinfold-core/src/sync`:

1. **Credit.** Each frame's header says how much backlog its sender takes: about a second of what the path delivered.
2. **Two priorities.** Commits, statements and small saves need no credit and pass all backlog.
3. **One gate** bounds the backlog in flight over all links, and shuts while all work waits. It answers `busy`.

A phone also moves each journal to or from one peer at a time. That is not about load: it stops two mailboxes from sending
the same facts.

Marks and tags are four bytes under a fresh salt. A collision costs one more round trip and never a wrong answer, because
a phone is level only when the digests agree or nothing is lacking, and the next question has a new salt.

## What it gained

| | 0.5.0 | Wire 3 |
| --- | --- | --- |
| Mechanisms that share out load | About 25 | 3. A relay's gate has since got [a line](the-line.md), with two steps of refusal. |
| Lines of `node/sync` | 3,221 | 2,617 |
| Lines of `net` | 3,645 | 2,377 |
| Lines of `sync/` (shared) and `relay/` in the core | None | 1,647 and 3,222 |
| On time in `fleet sim` on the benchmark's script, whose windows are as short as its round trips | 87.3% | 89.5% |

So the core's sync code grew in all. The new lines are a relay that shares nothing with a phone's duties, and features that
0.5.0 lacked: a wake's evidence, metered chunks, forgetting, passes and push wakes.

## Wrong guesses

- **"Newcomers stop at half of the gate."** Two guardians that vanished with 2 MiB each then shut a phone's gate for the
  30 s until their links timed out. Now a link may take only as much as it leaves free, as in a switch's shared buffer.
- **"A peer whose turn is over competes as a newcomer."** It was always first back, so nobody else got in. It is now told to
  stay away for as long as a turn lasts.
- **"`Full` means compare again."** Two full phones answered each other's answers with `Full` for ever (1,224 idle frames
  in hostile seed 1916). Only a dropped *push* needs a new comparison.
- **"The giver can decide which chunks to send."** It poured a photo into a metered phone. An answer now says which it takes.
- **"A peer that ends its answer with nothing lacking is level."** One that gave only commits was counted so, and a device
  reported success with a save that nobody had (seed 6144734).
- **"`transfers_max` can go."** Operators have it in their settings. It now bounds the links at the gate.

## Left

- Two phones that fetch from each other at once can echo a run.
- An idle journal costs about 200 bytes in each wake to its first mailbox, and 45 to its second.
