# A vote must not outlive its proposal

**Decision:** a guardian's vault holds the proposals that its vote and closing rest on, with the
approvals and `Ready` statements that make them eligible. This adds to R13.

## The problem

In hostile seed 5076769 a guardian accepted a proposal and lost its data folder. Every other copy of
the proposal was then lost, with two guardians. The vault still bound the guardian to it, so it could
help no recovery, and the other two were no quorum. [hostile-simulator.md](hostile-simulator.md) has
the options that were refused then.

The proposal alone is not enough. By R8, others ignore an accept whose proposal they do not know to be
eligible, and the approvals may have gone with the lost guardians.

## The argument and the model check

Putting statements back in a store is the same as a late delivery, which the model already allows, so
safety is unchanged. For progress, the model in `tests/agreement` had always assumed that a live
guardian can pass on the approvals behind its accept, and behind a promise past round 1. The product
did not ensure that. The step, the vault and the model now share one definition, `Vote::rests_on`.
Without the assumption, "a quorum commits with two guardians silent" fails after 8 steps
(`a_vote_that_outlives_its_grounds_stalls_the_epoch`). With it, every state of 3 of 5 in four ballots passes.

`a_vote_does_not_outlive_its_proposal` plays the seed's story on real nodes, for a rotation, a
recovery and a guardian change, each cut off after 3 to 7 wakes. It fails on its first case if the
vault keeps no statements.

## Where the grounds go

| Place | Verdict |
| --- | --- |
| In the journal's record | Each changed record is copied into one row of the store. A row has 1 MiB, and one proposal may have 384 KiB. |
| With the secrets, which are written first | One more write of the vault for each accept. |
| **Beside the records, and left out of that row** | No more writes. After a crash between the two syncs the store has the statements, and the next duties copy them before any frame leaves. |

The same step copies the grounds of a vote that 0.5.0 left open.

With 3 of 5, the grounds took 1.0 KB of the vault for a rotation and 3.4 KB for a guardian change, on
memory disks. They go with the guardian's first statement after the commit.

## Not cured: a yes that is withdrawn ahead of its commit

Hostile seed 70058798 is stuck, and was the only such one among 100,000. Guardians A, B and C approve a recovery and close for it. B makes the commit. Its
generation moves on, so its next stance leaves the request out. That stance is pushed at once, while the commit is only announced with `Changed`. Then B, C and
the new phone are lost. The others hold two closings, but the proposal has two yeses and is no longer eligible, so they follow neither closing. A has closed, and
cannot vote for a new recovery. By reading, 0.5.0 does the same.

| Cure | What speaks for and against it |
| --- | --- |
| A closing counts as its author's yes | Safe, since an honest guardian closes only what was eligible. It would end this seed, but not a case in which the closers did not approve. |
| A stance keeps its yeses for one more generation | Seems complete: a second recovery needs a quorum that has the first commit. Each reader of a stance's requests must then check their generation, and their bound must allow for both. |
| A stance names its generation, and waits for that commit | Seems complete too, and changes a signed format. |

None is built. The second looks simplest, and needs the model check to let a stance overtake a commit first.
