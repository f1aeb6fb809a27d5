# A relay's line: whole wakes, in one order on all relays

**Decision:** a relay works for a few links at once and finishes them. The others wait, before their mailboxes are read, in the order of a
rank that the phone gives to all its relays. A crowd is turned away before its handshakes. [limits.md](../docs/limits.md#a-relays-line) has the rules.

## The problem

On real machines, relays that were a third short of cores [caught up 3% of a storm](storm-on-few-relays.md). The benchmark had not shown
it, because its guardians came a few at a time. With guardians that come at a fixed rate, wait and ask again as phones do, one core did the same:

| Coming, of a capacity of 139 a second | Caught up a second | A save, p50 | Links | Memory |
| --- | --- | --- | --- | --- |
| 0.8 times | 111 | 12 ms | 15 | 538 MiB |
| 1.5 times | 37 | 1 s | 10,723 | 1.5 GiB |
| 3 times | 0 | 34 s | 13,686 | 1.6 GiB |

`docs/figures.md` of 0.9.0 has the trial today, from a quieter machine. The causes, from reading the code:

- The gate shut only once every frame was late, and then for everybody, including those whose mailboxes had just been read.
- Each relay chose by luck. A guardian needs most of its relays, so everybody got a part.
- The refused kept their connections, until a save could not get one.

## What each part gains

The test in `relay/line/tests.rs` runs three relays on a virtual clock, where a handshake is 4% of a guardian's cost. It counts guardians that
finished on all three, of 400 that the processors allow.

| | 1.5 times | 3 times | 10 times |
| --- | --- | --- | --- |
| As built | 369 | 353 | 347 |
| With a different rank for each relay | 138 | 53 | 16 |
| With no refusal before the handshake | 369 | 333 | 179 |
| With 8 phones a second for each place let in to be sent off, and not 12 | 369 | 362 | 356 |
| The same, with the line ordered by a hash of the phone's key, and only the door by its rank | 374 | 363 | 338 |

Twelve was kept. With eight, the benchmark at 1.5 times turned away 28% of the wakes that had no backlog, and with twelve 2%. The two runs differed in the machine's load too.

Real phones were tried on one machine, against four relays that shared a fifth of one core. 720 guardians came in 30 s, twice as fast as that serves.
All caught up, the last after 47 s, at 16 ms of the relays' CPU each. An idle relay spends as much. Only 18% did so within 10 s, where half could have.

## Options that were weighed and not built

| Option | Why not |
| --- | --- |
| First come, first served | All relays agree on the order. But in a long overload everybody is served just as the wake ends. |
| Newest first | Prompt, but each relay leaves different phones behind. |
| A rank from the phone's key, in the clear | Whoever knows a key could tell which phone dials. A random rank is also fair from wake to wake. |
| Keep a refused phone's questions until its turn | After 3 s it asks the other mailbox, and both would then send the facts. |
| Saves always pass the door | After an outage nearly every phone has one. They get the better ranks instead. |

A rank is not authenticated, so altered software can always go first. It could already dial as often as it liked.

## Wrong guesses

- **That the line was enough.** At ten times, handshakes alone filled the core, dials timed out and came again, and 4 guardians a second caught up.
- **That saves were slow because tokio polls its sockets only every 61 tasks.** Every fourth made no difference. A save takes about six turns of the
  runtime, and by our reading a turn lasts as long as the work of all places.
- **That it scales down without end.** With relays a hundred times slower than a core and 32 places each, real phones got 79% of their facts in their
  wakes, but only a fifth were caught up. A turn then takes longer than a phone's patience.

## Where a guardian's time goes

One core, with the benchmark's guardians: the kernel 26%, `malloc` and `free` 17%, 30 receipts' signatures 14%, copying 8% and AES 3%. No function has a tenth.

- Dropping a leaf once it has been sent, sizing a head and a frame once, and looking up a row without a scan gained 8% together. Both builds ran on one
  core at the same time, since runs of one build on a shared machine gave 5.9 to 9.5 ms.
- A real guardian costs twice the benchmark's, 16 ms with four relays. A trace shows why: it compares with 60 mailboxes and not 30, gives 60 receipts, makes a
  handshake with each relay, and is pushed the other guardians' receipts while it lingers. It asks nothing twice.
