# Model-checking the agreement step, and two changes to R8

**Decision:** a guardian treats as not delivered any accept or closing, and any promise past round 1,
whose proposal it does not know to be eligible. The rest of R8 is unchanged.

## The problem

R8 says to close "on any closing" and to follow the highest accept. Both take one guardian's word.
So one bad guardian could sign an accept for a recovery that only it approved, and the others would
follow it to a commit: one guardian would be enough to steal an identity. With R8 put back, the model
finds this in 2 steps for an accept, and in 4 for a closing.

## The argument

**Safety.** The network may already lose or delay any statement, so acting as if one had not arrived
adds no behaviour. Whatever was safe under R8 is safe now. In addition, a guardian accepts or closes
only a proposal that it knows to be eligible, so every commit had a quorum of approvals.

**Progress.** An honest guardian accepts, closes or promises past round 1 only for a proposal whose
approvals it holds, and it passes those on with its vote. So no honest vote stays ignored. A silent
guardian's vote may be, which is no worse than its silence. This puts one duty on every replica,
mailboxes included: keep an epoch's approvals for as long as its votes.

## The model

`crates/kinfold-core/tests/agreement` runs the production `Vote::step` under stateright. There is no
network in it. A state holds everything that each guardian has said, and a guardian may step on any
one earlier vote of each other guardian, and any subset of the approvals and closings. In every
state it checks:

- at most one proposal is decided, and it is eligible;
- votes only rise, and accept never exceeds promise;
- **progress:** for any two guardians falling silent, whatever was last heard of them and whichever
  approvals went with them, the rest commit within 4 turns each through a mailbox.

Rounds are unbounded, because an adversary who times delivery can prolong any Paxos, so each search
stops at a ballot. Two reductions keep it small. Guardians are sorted, since the step never sees who
voted. And a promise counts as every lower promise too, which adds behaviours and merges states.

| Guardians | Proposals | Ballots | Search | States | Runs |
| --- | --- | --- | --- | --- | --- |
| 3 of 5 | 2 | 4 | every state | 9,308 | always |
| 4 of 7 | 2 | 2 | every state | 368 | always |
| 5 of 9 | 2 | 2 | every state | 823 | always |
| 3 of 5, 4 of 7, 5 of 9 | 4 | 32 | random walks | 2,000 each, 100 for progress | always |
| 3 of 5, with one liar and with two | 2 | 3, and the last round | random walks | 2,000 and 200 | always |
| 3 of 5 | 2 | 5 | every state | 92,693 | wide, 9 CPU minutes |
| 3 of 5 | 3 | 4 | every state | 2,582 | wide |
| 4 of 7 | 2 | 4 | every state | 126,137 | wide, 41 CPU minutes |
| 5 of 9 | 2 | 3 | every state | 24,859 | wide, 6 CPU minutes |
| 3 of 5, with one liar | 2 | 3, and the last round | every state | 7,752 | wide |
| 3 of 5, with two liars | 2 | 3, and the last round | every state | 1,632 | wide |
| 3 of 5, 4 of 7, 5 of 9, 5 of 7, 7 of 9 | 4 | 32 | random walks | 300,000 each, 15,000 for progress | wide, 16 CPU minutes |

The wide runs are `cargo test --release -p kinfold-core --test agreement -- --ignored --nocapture`.
3 of 5 with six ballots had not ended after 45 minutes, and was stopped.
A liar signs every vote and closing there is, well formed or not, in rounds 1, 2 and 2^64 - 1.

Each shortcut is a test that wraps the production step, and passes only if the check then fails.
These use exact views, so each failure is a real history:

| Shortcut | What fails | Steps in the history found |
| --- | --- | --- |
| An accept that does not raise the promise | two decisions | 26 |
| Waiting until a ballot cannot succeed | progress | 1 |
| Signing only once | progress | 5 |
| Following an accept that lacks approvals | an ineligible decision | 2 |
| Following a closing that lacks approvals | an ineligible decision | 4 |

With guardians waking in turn, a plain commit takes 7 wakes for 3 of 5, 10 for 4 of 7 and 13 for 5
of 9. A 2 to 1 split takes at most 9 once a request has its quorum, in every order.

## What the check found

1. **One promise could end an agreement for good.** The first step ignored accepts and closings
   without approvals, but still followed promises, because "a promise only raises the round". A liar
   promises the last round, 2^64 - 1, for its own higher proposal. The eligible proposal then needs
   the round after that, and there is none. An honest guardian promises an ineligible proposal only
   in round 1, so later ones are now ignored too.
2. **The obvious cure was a bug.** Commit `faf3286` also ignored any vote more than 65,536 rounds
   ahead of all others. It passed with one liar. With two, the model found that an honest guardian
   who follows them becomes the outlier once their votes are gone, and is ignored for ever. One liar
   could do the same in several jumps, which the model's three rounds had hidden. `bc57343` took the
   rule out.

Two wrong guesses about the checker itself: depth-first search did not find the 26-step history in a
minute, where seeded random walks take a second; and the cost was not in the states but in the views
of each state, until the step's results were memoised.

## What is not promised

Guardians who lie cannot get an ineligible proposal committed, and a second commit needs a guardian
to sign two closings. But liars can stop an agreement:

- With **two eligible proposals**, one liar can use up the rounds, or split the honest guardians'
  closings 2 to 2. No protocol prevents the split with 3 of 5: two quorums may share only the liar.
- A liar who sends a higher round before each wake delays the commit for as long as it keeps on.
- Outside the step, a guardian with two closings counts as not heard: see [two-closings.md](two-closings.md).

The model covers one epoch's votes, and [three more](rule-changes-checked.md) what follows them. Disks, take-over and keys are the simulator's to check.
