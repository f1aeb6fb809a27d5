# A mailbox is a cache

## The problem

A 0.5.0 relay dropped the *bodies* of facts that every member held, but kept 32 bytes of hash for each and every old
run's signature: 9.8 KB a day for a journal whose members had caught up. It never forgot a journal, so one that had moved to
another relay stayed for good, and a member that never woke pinned everything. A full relay refused live identities.

## The options

| Option | Why not |
| --- | --- |
| Keep hashes, in a denser row | Still grows without end. |
| Drop a whole mailbox when room is short | Simple, and kept as the last step. But each member then uploads 50 MB to save one note. |
| A checkpoint that guardians sign | A new rule, for a party that counts toward no promise. |
| **Keep the last forgotten fact of each branch, and take heads below it on trust** | Chosen. |

Trust is safe here because a relay only stores and forwards: each phone checks every head against its own facts. The worst
that a false head does is take a receipt's place in a mailbox, which its signer could do anyway.

When a member lacks what was forgotten, the mailbox *starts again*: it keeps its commits and the open agreement, and members
refill it as they would a wiped one. The facts that came after the forgotten ones wait in a tail, and are taken back as soon as
their ancestors are there, so a save that only this mailbox holds is not lost by it. This replaced 0.5.0's refill requests,
their table and their timeouts.

| The disk is | It forgets |
| --- | --- |
| Any | A mailbox that no member has asked for in 90 days. That covers one that moved. |
| Half full | Also the facts that every member holds. A member that has been silent for 30 days does not count. |
| Seven eighths full | Also a mailbox that no member has asked for in 7 days |

While a sweep may still find room, a phone is answered `busy`. It hears `full` only after a whole round found none.

## What failed

- Starting again first kept the open agreement's statements in both the new journal and the tail. A relay of 32 KiB then
  passed its bound (hostile seeds 282 and 691).
- The first version dropped released compactions only on phones. Deleted values would have stayed on a relay with room.
- A head was taken on trust in the first branch that had forgotten its place, even if a later branch held it. So a member
  with a short fork seemed to lack that fork, and each of its questions made the mailbox start again. On a full relay that never
  ended (seeds 40005663 and 40010633, 2 of 12,000). An exact match now comes first. The first guess was another fault, which is
  real too: one question could both let facts go and call them back. Both now follow from one cut, what the member can spare.
- Starting again turns each head of each closing into a waiting row, which took a full relay past its bound (seed 40007316).
  A mailbox that does not fit after starting again now [drops its tail](bugs/full-relay-starves-a-sleeper.md), and is forgotten whole if that is too little.
- A mailbox that had started again looked like an empty one. So the very guardian that it started again for, back after 30 days,
  was told that it was level, and said that it had caught up with none of the facts (seeds 50020475 and 51003322, 2 of about 40,000).
  The mailbox now keeps the heads of what was acknowledged, and names them until they are back. Naming only
  what it had let go was not enough: a metered device held all that, and missed newer saves in the tail. They cannot go in `Has`, since members
  would then give nothing. A wiped relay knows of no facts, and still cannot say this.

## Left

- Commits and the statements of old epochs are not forgotten while the mailbox is in use.
- After starting again, a mailbox has to hear from each member once more before it forgets anything.
