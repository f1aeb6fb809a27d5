# Closings after a removal

**Decision:** a guardian stops vouching for a leaving device at the first closing that it sees, and a late closing leaves out what the commit rules out. This changes R3 and R9.

## The problem

A base adopts all that its closings name. Two cases showed a closing that named what a thief wrote after the commit:
[a late guardian made the commit again](bugs/second-copy-of-commit-settles-thief.md), and [one stood in for a lost guardian](bugs/closing-names-a-thiefs-write.md) (K11).

## Why it loses nothing

- **Vouching for less** is always safe: it is the same as not having fetched. The guardian goes on vouching for the devices that stay, so an agreement that is stuck stops none of their saves.
- **Leaving out a receipted fact.** Say that a fact is ever acknowledged, and its author left with epoch e. Then t guardians vouched for it in e or before, and every quorum of closings of e has one of them.
  Take the first closing that leaves it out although its guardian had vouched for it. That guardian held a quorum's earlier closings, of which one names the fact, so it was not ruled out.
- **Ruling out** needs each closing to have a head in every log of which it names a fact that may be acknowledged. The exception is a closing that names a base. If its base may be among the heads that are lacking, nothing is ruled out.
- **A trail can only rule out.** One that is lost or too short leaves the old rule, which goes by positions.

The survival model now gives each late guardian every quorum of the closings so far as its commit. A second model, in `models/bases.rs`, tries every three closings and every holding over a forked log.
The late closing always has what the commit names, and with trails nothing else.

## Options

| Option | Why not |
| --- | --- |
| The base goes by the trails | Replicas check bases, so the trails would have to be in the base, and 0.8.0 would refuse it. A closing that names less needs no new check. |
| Bound the unsettled facts that a guardian receipts, so that a trail is never too short | A film would be acknowledged in several rounds of wakes. The trail can still be lost. |
| Stop vouching at the first accept, or once the removal is eligible | The third guardian accepts in its first wake, so a lost phone's last notes would lack their third receipt. A relay that has missed the votes too gets round it. |
| The base takes the quorum of closings that names least | More of an honest phone's last saves become orphans, and a device that has only the second commit gains nothing. |

## What remains

Bob, Cy and Di close, and only Bob knows of the commit. Ed sees no closing, and gives a receipt for the thief's write. Di then brings him two closings, and he makes the commit again.
In another history Bob has not closed: he, Ed and Flo have acknowledged that write, and Bob and Flo are lost. Cy, Di, Ed and the new phone hold the same in both, and in the second they must restore the write.
Test: `known_issue_a_guardian_that_has_receipted_a_thiefs_write_makes_no_commit_with_it`.
