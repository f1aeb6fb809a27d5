# Bodies go after a second commit

**Decision:** a compaction drops nothing until a second commit, its release. A device proposes that
by itself, and a guardian approves it after 30 days by its own clock. This changes R17.

## The problem

Each replica counted 30 days, and a recovery cancelled the compaction at those that had not finished.
A new replica sees a compaction and then a recovery, and cannot tell whether the recovery was in time.
So it took the bodies as dropped from any peer, and never asked for them again.

The review thought that this needed a peer that lies. It does not:
`a_new_replica_takes_no_body_as_dropped_that_a_recovery_saved` lost the owner's photo through an
honest guardian that was awake on day 31 and had not heard of the recovery. And the time before which
no body might be missing was the proposer's to choose, so a thief could set it to 0.

## Options

| Option | Why not |
| --- | --- |
| After a recovery, refuse all bodies as dropped | A compaction from years before has left no copy, so the recovery never ends. |
| Put the time in the recovery request | A wrong clock on a new phone then loses data or blocks the recovery. |
| Each guardian signs a statement when its 30 days are over | Old epochs' statements are fetched after the facts, and the guardians may have been replaced. |
| **A second commit** | Chosen. Commits come before facts, and agreement already orders them against recoveries. |

## The argument

A release is a proposal like any other ([the model check](rule-changes-checked.md)): on one prior state
either it or the recovery wins, and every replica sees the same order. Replicas refuse a release whose
compaction a recovery has cancelled. So a body is missing only where the chain says that it may be.
It takes t guardians' clocks to release early, where one wrong clock used to empty its own replica.

The cost is one more commit, and that space is freed only once a device wakes after the 30 days.
A device proposes no release while another change is open, because that would void its yeses.
At first any proposal of the epoch counted as open, so one that had been cancelled held up the release
until the next commit. Now a device ignores its own that it has cancelled, and waits 30 days more for another's.

## Released data

The compaction's time field now holds 2^64 - 1, which means "on release". One that 0.1.0 committed
keeps its old meaning, since its bodies may be gone already. Guardians are not asked about a new one
of that kind.
