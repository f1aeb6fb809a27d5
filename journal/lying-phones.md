# Phones that lie, in the simulator

**Decision:** a liar is a separate program with one seat's keys. The phone's own node loses the seat
when it turns, and the liar speaks over links of its own.

## The problem

Both of the worst faults that the [review](review.md) found needed a phone with altered software, and
100,000 seeds had none. Unit tests now try each lie alone, on one replica. They cannot show what a
lie does when half of the replicas hear it, a guardian is wiped and a recovery is under way.

## Options

| Option | Why not |
| --- | --- |
| Switches in `Node` that skip a rule | A bypass in the production code. |
| Change a phone's frames on their way and sign them again, as the fuzzer does | Flow control counts bytes, so the link ends at the first change. And it makes only lies that look like what was about to be said. |
| A liar beside an honest node that goes on signing | The lie's higher version hides the node's later yes. That takes a yes back, which no rule survives, so every such seed may fail. |
| **A liar that takes over the seat** | Chosen. It reads a copy of a disk and signs what it likes. |

## Which lies are fair

A checker that allows for every lie checks nothing, so the liar keeps to what the guarantees cover.
Working that out showed that they claimed too much. They said that a false receipt counts as one of
the two failures. But a guardian that gives a true receipt and leaves the fact out of its closing
needs no other failure: the other two holders may be asleep while it closes with two that lack the
fact. The guarantees now say so. With 3 of 5 no rule can help.

## What it found

| Fault | Seeds | Fix |
| --- | --- | --- |
| One guardian's two closings stopped the journal. It was known, and [being fixed](two-closings.md). | 236 of the first 600 | |
| **A thief's forks made a recovery's base too heavy for its own room.** That room was capped at the quota, and a base names each branch once and again in each closing. | 32 of 1,500, all with the 2 KiB quota. Any quota under 768 KiB was open to it. | The room grows with the branches. |

## Wrong guesses

- That a relay passes its bound by 16 KiB at most. One closing with 768 false heads took 150 KB, since
  each head is awaited in a row. The checker allows for one such statement, on these seeds only.
- That wrong key shares or bad closing shares would stall something. Neither did.
