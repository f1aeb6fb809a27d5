# The rounds of a save

**Result:** with the peak's mix, a save takes 3.5 rounds of its cell, down from 6.2 to 6.5. **The target of 3 is missed,** and the floor for that mix is about 3.1.
Half of all rounds were begun by twins that had only taken an offer. They now borrow the sender's round. Phones are unchanged, so those of 0.9.0 gain too.

## What the rounds were for

`scenarios/machines/rounds.toml` has 810 identities on one cell, with a third of all phones online. A build for the purpose logged what put each mailbox into each round first.
These are rounds for each save, in one run each of the dev build. The fleet's report now has the sum, as "cells' work a save".

| Begun for | Third phase: before | With loans | First phase: before | With loans |
| --- | --- | --- | --- | --- |
| The save | 1.00 | 1.00 | 1.00 | 1.00 |
| A guardian's receipt | 1.46 | 1.67 | 1.46 | 1.49 |
| A link's first question | 0.56 | 0.56 | 0.52 | 0.52 |
| Any later question | 0.06 | 0.07 | 0.02 | 0.02 |
| Challenges, proofs and what goes with them | 0.05 | 0.05 | 0.60 | 0.61 |
| Votes and the rest | 0.07 | 0.08 | 0.04 | 0.04 |
| **Showing a twin's save** | **1.09** | 0.01 | **1.17** | 0.02 |
| **Showing a twin's receipt** | **1.82** | 0.16 | **1.87** | 0.16 |
| **Showing a twin's other goods** | **0.13** | 0.02 | **0.72** | 0.07 |
| All | 6.23 | 3.63 | 7.41 | 3.92 |

Receipts begin more rounds than before, because some used to find one that was due anyway.
In the first phase each device makes its daily challenge at its first wake. `peak.toml` is as young, so it should show 3.5 to 4.

**The wrong guess was questions.** No phone asks to confirm its goods, asks again after news, or asks from time to time. There is about one question for each journal and wake.

## Loans

A twin may offer goods that it has yet to sync, and the relay that takes them may have missed a listener's removal. So that relay ran a whole round of its own before it told its listeners.
Both doubts can be settled by the sender's round:

- A sure relay's offer has an **access digest**: a hash of the epoch, the steps of agreements, the revocations and the slip. Saves, receipts and proofs leave it as it is, so they may cross.
- After its sync, that relay says `Synced`, once for the whole round.
- A sure taker with the same access digest gives the goods a stake of their own, the **loan**. That is kept once both have synced, and all that the mailbox held before is kept.

Any two relays share one with the pair that confirmed a removal. The sender read its digest after the goods came, and the taker later still. So equal digests show that the taker knows of each removal that was confirmed before the goods came.
Questions wait for their own rounds as before. A loan joins the mailbox's next round if one begins, if the link ends, or after 250 ms, so two twins still show what a slow third has offered.

`tests/agreement/loans.rs` was written first. It has 1,467 states, and finds a broken invariant without any one of six conditions: either sync, either relay's being sure, the same access, and a link that lasts.
`twins/tests/loans.rs` allows a save with three receipts 4 rounds, with listeners in all sites. Its tests failed with loans switched off, without either sync, without the digest and without the time limit.
The hostile simulator passed 354 seeds of ten kinds on cells, and 288 more of eight kinds together with the change below.

## What each change gains

The other change is that a twin replies with its digest where offers have crossed. The first two rows ran at nearly the same time, and so did the last two. The machine was busy throughout.

| Third phase | Rounds | Pulls | On time, % | Over the floor, p50 and p99 ms | Relays' CPU ms a save | On time in the first and second phase, % |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6.23 | | 99.78 | 84, 600 | 8.2 | 99.79, 98.8 |
| Loans alone | 3.64 | 1.54 | 99.78 | 69, 530 | 6.8 | 99.86, 98.5 |
| Both changes | 3.47 | 0.07 | 99.85 | 61, 370 | 8.0 | 99.72, **90.3** |
| Before | 6.45 | | 99.78 | 78, 280 | 8.3 | 99.66, 97.6 |
| Both changes | 3.51 | 0.08 | 99.85 | 59, 220 | 7.1 | 99.86, 97.6 |

The third row ran beside builds and tests, and its hosts opened phones five times as late as the others' (p99). The second phase has wakes of 6 s, so it shows any delay. The last two rows are the repeat.
A save still has 2.1 statements. Only the counts are exact: the times are of a dev build, and no ceiling was measured.

## The floor

A person saves 15 times while each of her eight phones wakes once, and each guardian is online with a chance of 0.32.

| For each save | Rounds | Why it stays |
| --- | --- | --- |
| The save | 1 | Two sites must sync it. |
| Online guardians' receipts | 1.29 | There are 1.59, at 1.29 different relays. A receipt has to leave the relay that got it. |
| The receipt of a guardian that wakes | 0.33 | It follows the answer, so it cannot share the question's round. |
| The question of a wake | 0.53 | Its round must begin after it came. |
| All | 3.15 | |

In life a phone is online 1.4% of the time, and the same sum gives 1.9.

## Not built

| Idea | Why not |
| --- | --- |
| Holding a receipt until the relay's other guardians have given theirs | It gains at most 0.3, and each acknowledgement would wait for the slowest of them. |
| Holding a receipt that completes no quorum | No relay knows that, since the others may be crossing. Nor would it gain much: the next save comes about 20 s later. |
| Putting off the round for news that is in no hurry | It leaves those for saves, and one for each twin's receipts: about 5 in all (estimate). |
| Sending all of a journal's phones to one twin | It could reach 2.7 with held receipts (estimate). But two thirds of all frames would cross sites, a guardian would need three legs for each cell, and a lost site would end every link. |
| Borrowing only on equal digests | Receipts mostly cross, so it would spare little more than the 1.1 of saves. |

## What loans cost

An offer with goods has 8 more bytes and a short hash, whether or not anybody listens. A commit has one more message for each twin. Listeners' rounds had also [passed on missed offers](bugs/third-twin-misses-offer-of-dead-site.md).
If the sender's disk is slow or its process frozen, the other twins' listeners hear up to 250 ms later, or up to about a second later on an idle relay. A cell with a twin of the first revision lends nothing.
