# Agreement: who drives it, and whether it needs ballots

**Decision:** guardians drive the rounds, and they vote in ballots. The first is a pure gain. The
second costs hours, and buys never being stuck.

The code is `experiments/options` at commit `170f1d4`, since removed (`cargo run --release` there).
It draws windows as `tools/contact_model.py` does, gives every option the same draws, and runs the
production `Vote::step` for ballots. Software and people take no time. Each cell is 10,000 identities
with 3 of 5 guardians. Waits are hours until a mailbox holds a quorum of closings, p50 / p99.

## Guardians or the proposer

In textbook Paxos the proposer collects each round and starts the next. Here the proposer is a phone
that sleeps as much as the guardians do, and in a recovery it may be switched off after the request.
For the proposer-driven rows, guardians run the same step, but see only what the proposer has
collected and sent out.

| | 1 wake a day | 4 wakes | 20 wakes |
| --- | --- | --- | --- |
| **Guardians drive** | **30.9 / 49.7** | **8.3 / 20.5** | **1.4 / 10.4** |
| The proposer drives | 64.9 / 99.5 | 21.3 / 40.1 | 3.0 / 13.6 |
| Guardians drive, two silent | 64.6 / 82.9 | 23.1 / 46.1 | 3.8 / 15.0 |
| The proposer drives, two silent | 93.4 / 127.6 | 34.4 / 62.4 | 6.2 / 17.9 |

The proposer costs a factor of 2.1 to 2.6 at the median. Besides its own two wakes, it loses the
overlap between rounds: a guardian who completes one quorum can start the next in the same wake,
which is why three rounds take 7 wakes and not 9. (The contact model's 84 / 27 / 4.4 h also count
the proposer's last wake, to learn the result.)

## Ballots or signing only once

If each guardian signs one proposal for each prior state, two commits are impossible and no ballots
are needed. But a split can then never be undone, and the identity is lost. To count how often, two
recoveries are each handed to each guardian at a random time within a day, and people say yes to
both. Two forms of signing once were tried:

- **Sign the first:** a guardian signs the first request that it is handed.
- **Sign when eligible:** it waits until a request has three approvals, then signs the eligible one
  with the most signatures that it can see.

"Stale" means that each wake reaches only one of two mailboxes, at random. Identities with no commit
after 30 days, of 10,000, at 4 wakes a day:

| Silent guardians | Views | Ballots | Sign the first | Sign when eligible |
| --- | --- | --- | --- | --- |
| 0 | fresh | 0 | 0 | 0 |
| 1 | fresh | 0 | 3,778 | 0 |
| 2 | fresh | 0 | 7,535 | 0 |
| 0 | stale | 0 | 0 | 0 |
| 1 | stale | 0 | 3,745 | 251 |
| 2 | stale | 0 | 7,563 | 677 |

Ballots left none stuck at 1 and 20 wakes a day either: 0 in 180,000 identities in all. The waits of
those that did commit, at 4 wakes a day:

| Silent guardians | Views | Ballots | Sign the first | Sign when eligible |
| --- | --- | --- | --- | --- |
| 0 | fresh | 22.2 / 33.5 | 18.8 / 32.3 | 19.1 / 27.8 |
| 2 | fresh | 37.4 / 61.9 | 20.5 / 35.0 | 26.7 / 47.6 |
| 2 | stale | 48.1 / 77.6 | 21.7 / 36.8 | 30.9 / 52.9 |

So ballots add 3 to 17 hours to a contested recovery. Without them, 1 to 75% of contested
recoveries with a silent guardian and stale views never end.

## Wrong guess

That any form of signing once would fail here. "Sign when eligible" never stuck on one perfect
mailbox, because the mailbox puts the guardians in order and the first signer leads the rest. A test
with one healthy relay would have passed it. It fails only when views are stale, and relays are not
trusted to prevent that. The model check finds its deadlock in 5 steps
(`signing_only_once_deadlocks_on_a_split`).
