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
| Thin link-time optimisation in place of whole-program | A build takes 60 s on a quiet machine. The other took 9 minutes on a busy one. Their speeds were not compared. | Yes |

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
