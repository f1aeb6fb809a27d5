# Sync: comparing journals without reading their history

**Decision:** compare by one digest, then by an inventory of the last two epochs, and open older
epochs only when their sum differs. Push statements, pull facts.

## The problem

A guardian wakes with 30 journals, and most have nothing new. R3 keeps receipts for every epoch, and
closings and key shares stay for good. So the set to reconcile grows for ever, while no wake may
cost more because of it. One identity that rotates, measured on a guardian with one relay (nodes on
memory disks, frames without TLS):

| Epochs | Statements held | Their bytes | Idle wake | Wake with one 300 B fact, both ways |
| --- | --- | --- | --- | --- |
| 3 | 51 | 13,540 | 52 B | 1,731 B |
| 60 | 904 | 223,016 | 52 B | 1,754 B |
| 300 | 4,502 | 1,113,201 | 53 B | 1,802 B |

The growth that is left is the length of varints.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| Send the whole inventory | About 22 B for each statement: 99 KB at 300 epochs, for each journal and mailbox. |
| Remember a cursor for each peer | Smallest on the wire, but a wiped or rolled-back peer makes the cursor lie, and that is the case that matters. It needs a digest as a backstop anyway, and a write for each peer. |
| A Merkle tree or range-based reconciliation | Logarithmic round trips on every wake with news, to find differences that are nearly always in the newest epoch. |
| **A digest, the recent inventory, and a sum of the rest** | Stateless. Its cost follows the age of the difference and not the length of the journal. |

A guardian that closes late changes an old epoch. Peers then walk back 16 epochs a round trip until
their sums agree. A new replica walks all the way, once.

Facts need none of this: a log's tip says everything. A fork breaks that, because neither side knows
the other's tip. A pull that brings nothing is repeated with heads at distances 1, 2, 4 and so on,
so the peer finds one from before the fork and at most half of what it sends is already held.

## Push or pull

A phone has two mailboxes for each journal. If both pushed, every photo would come twice. So facts
are pulled from one at a time, and only news under 96 KiB is pushed. A phone does not echo what one
mailbox told it to the other, which has nearly always heard from the same source. It sends that one
a digest a second later, or with its receipt if that mailbox had offered the same facts.

Flow control is a byte window on the link, not TCP's. Through a gateway many phones share one trunk,
and TCP would stall all of them for the slowest. A frame carries two marks: bytes handled, and
whether all answers have gone out. The first sketch had one, held back until the answers were sent.
Two peers with full queues would then each have waited for the other.

## What went wrong

- Bounds were counts, and their product was not small: 4,096 offered heads on each of a million
  channels, and 64 parked receipts of 4,096 heads for each journal. A made-up identity could have
  taken a relay's memory. Now a channel remembers 16 heads and compares again for the rest.
- Any frame counted as a sign of life, so a peer could keep its share of the window without ever
  confirming. Now only a confirmation or a large frame counts.
- The scrub read up to 32 MiB a day on every phone, however small its store. That was about 70% of
  a simulated day's CPU before anyone had looked. It is now one pass a month.
- "Caught up" rested on a flag for a pull that was cut short. Any later comparison cleared it, even with
  a mailbox that had nothing, and facts that came by a push did not. Three patches each mended one
  path. `72c6a58` keeps the heads themselves, until they are held or for 30 s. It also showed that a device
  put back from a copy could call a save lost while a busy mailbox still offered it.
- A node that stops serving a pull must say so. One path did not, and the puller's timeout, which any
  facts on the link renew, then never ran out (`47d4c27`). The timeout stays as it is: a pull may
  rightly wait behind other journals for as long as they flow.
- A channel counted a push as delivered, so that a summary which crossed it would cost no wait. But a mailbox drops a push
  if it has answered the `Open` with `busy`, or lacks the commit that seated the author. If it was also waiting for a phone
  that had vanished, the wake ended as idle without the save. The channel now forgets what it sent in those two cases.
  Forgetting at every comparison would be less code, but an earlier summary could then cross a push and cost a second again.
