# A guardian's stolen phone

**Decision:** each seat signs its own revocation in advance, into its owner's journal. Once that phone is removed,
the owner's other devices deliver it. This changes R6.

## The problem

Bob's phone guards Cy. It is stolen, and Bob recovers. The phone still gave the third yes to a thief's recovery of Cy,
and Cy's `status` showed no trouble. The two journals knew nothing of each other.

## Who says it

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| The phone gives up its seats when it hears of its removal | A thief need not let it hear. It is kept as a second path. |
| Bob's new phone shows Cy's replicas Bob's commit chain | Anyone can found an identity that names another's phone key as a device, and remove it. The phone must have signed the link. |
| The acceptance names Bob's identity, and Cy's replicas follow Bob's chain | Each wake would follow about 150 more journals, relays would learn which identity each guardian is, and seats taken before Bob's identity, or under 0.5.0, name none. |
| **The seat signs in advance** | Bob's devices, and so a thief with one of them, can end the seats of his other phones. That thief could remove those phones anyway. |

The journal already noted each ward, for `wards`, and `Disown` already carried a statement with no channel. A note is written
whenever the seats change, so it does not matter whether the seat or the identity came first, and an updated phone writes its
notes again. A thief can delete a note, so the reader takes replaced ones too, oldest first.

Nobody confirms a `Disown`, a mailbox can be wiped, and a ward may seat an acceptance after the theft. So it is sent in each
wake of 30 days online. That dials the same mailboxes as guarding those wards did.

With real processes on homes that 0.5.0 made: if the phone had synced on this release, the ward and another guardian saw
`revoked` while it stayed off. If it had not, they saw nothing until it woke and revoked itself. No signature exists for that case.

## What stops counting

| Of the revoked seat | Rule | Why |
| --- | --- | --- |
| Receipts | Unchanged, but it gets no new facts | Discounting them would unsettle facts (R5). Refusing new ones would leave replicas different for good. It cannot name a hash that it has never seen. |
| Votes and closings | Not delivered | That is always safe, and costs one of the two failures. |
| Approvals | They count only for a proposal that another guardian has accepted or closed for | Below. |
| Its share in a later deal | None | Refusing such a deal would stop an owner with two revoked seats from replacing one of them. |

## The argument for R6

Safety does not rest on eligibility. A ballot is accepted only once t guardians promise it. One of them is in any earlier
quorum of accepts, and a guardian always counts its own accept. The main model already lets each step see any subset of the eligible proposals.

Progress does rest on it. An accept is credible only while its proposal is eligible. Suppose that the revoked yes were simply
dropped after a guardian had accepted the thief's proposal. That guardian could never move, and the others would ignore it, so with
one more silent no quorum would ever form, not even for the owner's recovery. Hence the exception. It cannot be narrower, since an
accept that one guardian shows may be part of a decision that others have seen.

## The model check

`tests/agreement/revocations.rs` drives the production step and `Support::is_enough` for 3 of 5, with two proposals and two rounds. The
stolen phone votes on. Each other guardian learns of the revocation at any time or never, and steps on any subset of the others' newest votes.

| Rule | Result |
| --- | --- |
| As built, the thief's proposal higher | 479,686 states. One decision. The thief gets an accept only if a guardian gave one before it knew. Any three others decide once all know. |
| As built, the thief's proposal lower | 589,877 states. The same. |
| A revoked yes never counts | Progress fails after 6 steps. |
| A revoked yes always counts | A guardian that knows starts the thief's recovery, after 6 steps. |

The hostile simulator does not yet give guardians identities of their own, so no seed revokes a seat.
