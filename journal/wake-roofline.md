# What a save must cost

## The problem

`fleet bench` was to go from 125 acknowledged facts per CPU second to 250, which is 72 CPU seconds for its 18,000 saves.
Before shaving anything, the question was how much of that the rules themselves take.

## The roofline

Syncs, connections and writes were counted with `perf stat` over one run. Signatures are estimated from their share of the
profile. The costs are shares of one profile on a quiet machine, in which the run took 111 CPU seconds.

| What the rules need | How many | CPU s |
| --- | --- | --- |
| Syncs: store, vault and the vault's new name, for each save, batch of receipts and acknowledgement (R13, R15) | 142,000 | 13 |
| Checks of signatures, by every replica and both mailboxes | About 330,000 | 18 |
| Signatures | About 80,000 | 1.5 |
| Threshold signatures: key shares, proofs and commits | | 9 |
| TLS handshakes, two for each wake | 12,500 | 8 |
| Writes to sockets, and the reads for them | 212,000 | 6 |
| **Sum** | | **55** |

So the roofline is about 325, and 250 leaves 17 s for everything else: indexing, encoding, the stores' own work, threads and
the harness. That rest takes 56 s, and no part of it takes 3.

## What was tried

Pairs of runs at the same moment, because the machine's load changed the figure by a factor of two.

| Change | Result | Kept |
| --- | --- | --- |
| Wire 3 and the new relay | Relays send 137 MiB where they sent 217, and take 25 CPU s where they took 31.5 | Yes |
| The new phone store, encrypted index and cards, daily proofs and a vault half as large again | Phones take 86 s where they took 82, so these ate wire 3's gain on phones | Yes: they are the round's fixes |
| Stop looking for a patch in ciphertext | The search had been 5% of the profile | Yes |
| No huge pages for the allocator | Zeroing them had been 8%, and a relay's peak fell from 780 to 140 MiB | Until mimalloc went |
| Receipts that no save waits for stay on the relay for a second, even while other news leaves | 126.4 against 122.7, in one pair on a saturated disk | Yes |
| The system's allocator in place of mimalloc | 81.9 against 75.9, and 88.8 against 84.1. Phones gain 9% and relays lose 7%. | Yes. With mimalloc, a serving phone also passed its test's bound on memory in a third of runs. mimalloc is last in `942ed23`, and the relays' figures were taken with it. |
| Never give freed pages back | 132.8 against 126.4, with twice the memory | No |
| Thin link-time optimisation in place of whole-program | A build takes 60 s on a quiet machine. The other took 9 minutes on a busy one. Their speeds are compared below. | Yes |

## A second pass

One whole run, set-up included, counted with `perf stat`. For each acknowledged fact it made 150 system calls, 8.7 syncs, 12.5
writes to sockets, 0.7 handshakes, 0.6 threads and 52 thread switches. The saves and receipts themselves, each to two mailboxes and
on to the members, explain nearly all of the writes. A sender already joins neighbouring runs under one signature.

| Share of all CPU, in one profile on a busy machine | |
| --- | --- |
| The system calls that write and sync the store and the vault | 17% |
| TLS handshakes, and opening and closing sockets | About 11% |
| Checking the signatures of facts and statements | 8% |
| Waking threads, and starting them | About 8% |
| The allocator | 6% |
| Threshold signatures | About 6% |
| Reading and writing sockets | About 5% |

Nothing in the rest took 2%. The variants below ran at the same moment on an idle 32-core machine, three times.

| Change | Facts per CPU second, against the run beside it | Kept |
| --- | --- | --- |
| The vault encodes only the records that changed, a roster is weighed once, names compare their first byte first, and checkpoints are rarer | +3.1, +2.4, +3.4% | Yes. They were timed together. Before, the first three took 1.4, 0.6 and 0.5% of the profile, and checkpoints 1.1%. |
| Whole-program optimisation | +1.7, +2.3, +2.6% | No: a build takes 250 s and not 75. 0.5.0 has it. |
| 16 arenas for a host's allocator | −2.2, −2.6, −2.4% | Yes: a host's peak falls from 254–277 MiB to 112–124. |
| The same, and freed pages are kept | −3.1, −2.2, −2.7% | No |
| 4 threads in each relay, and not 32 | +0.1, +0.2, +0.2% | No. A relay's peak falls from 63–80 MiB to 53–60. |

Only the arenas are the harness's, and they are a loss. So the first row's gain is all the library's.

**The memory** had grown when mimalloc went. glibc gives each running thread an arena, and hands it on to a later thread with
all that it has kept. A host starts a thread for each wake, so in time each arena had served a guardian. A real phone has one such thread.
A relay's many threads do the same on a smaller scale.

**Late saves are a matter of latency.** In one run on a busy machine, every late save needed a contact of under 0.2 s, and four in
five needed one of under 60 ms. Wakes last 2 s here.

**Overload raises the figure.** With the disk saturated, a run gave 238 facts per CPU second, and 16% of saves were on time. More
saves then share each sync. So the figure means nothing without the share beside it.

**Against 0.5.0,** `355c6cf` had 168.7, 168.7 and 171.5 to its 139.0, 141.2 and 143.9, with 99.45 to 99.53% on time. That is 1.20 times. After this
pass the ratio was 1.22, on a noisier machine. The aim of 250 is missed.

## A wake's bytes

`cargo bench -p kinfold --bench network -- day` gave 1,396 KB, where 0.5.0 took 2,020 and the aim was 1.5 times the facts' 581.
That aim is below the floor. In each of 600 comparisons, a guardian gets a run and four receipts, and gives its own receipt to two
mailboxes. Those seven signatures are 269 KB, which with the facts makes 1.46 times, before any question, handshake or rotation.

Naming a receipt's author by its place in the roster would save about 115 KB a day, and leaving out its heads' hashes as much again.
Neither was built. Together they would reach 2.0 times, and a receipt could no longer be checked before its facts had come, which
R15's proof of a stale vault needs.

In a first copy, each beat of 250 ms made a checkpoint and a receipt, which is 320 syncs in 20 s. Receipts now take every second beat,
which left 240 and 282 in two runs.

## What was not built

- **A pause of 50 ms between a guardian's receipts** would save about 7%. But a guardian whose window ends in the pause signs a
  whole window later, which we put at half a percent of saves. The share on time comes first.
- **Checking only the last signature in a chain of runs** would save 3%. A bad relay could then plant a false signature in
  every guardian, each of which would serve it to a recovering phone.
- **Checking signatures in batches** halves their cost, but accepts some that a single check refuses, so replicas could differ.
- **No sync of the vault's folder** would save 3%, and would let a copy go unnoticed after a power loss (R15).

## The wrong guess

We expected fewer messages to halve the phones' cost. Messages were never the cost: syncs and signatures follow from saves and
receipts, and wire 3 has as many of those as wire 2. To reach 250, a rule has to change, so that fewer receipts are signed or fewer
replicas check each.
