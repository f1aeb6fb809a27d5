# Receipts: across a rotation, and before their facts

**Decision:** a guardian that has closed an epoch gives receipts in the next one at once, before its
commit exists. A replica stores a receipt only together with the facts that it names.

## The gap after a closing

A closing is a guardian's last word in an epoch, and the commit comes two guardian wakes later. In
between, the starting design has it give no receipts, and asks whether that costs saves. One
operation for every 125 saves sounds rare, but the gap lasts hours and a busy identity is in it often.

| Saves on time | 1 wake a day | 4 wakes | 20 wakes |
| --- | --- | --- | --- |
| No receipts in the gap (`fa85d8b`) | 96.9% | 96.9% | 99.5% |
| **Receipts in the next epoch** | **98.7%** | **99.3%** | **99.8%** |

Each cell is 14,400 saves in `fleet sim`, on the same script for both rows: `scenarios/day.toml` with
`identities=120`, `days=2`, `quiet_days=3`, values of up to 2,000 bytes, rotations only, seed 11. The
gap alone misses the 99% target. What was still late here had another cause, which
[on-time.md](on-time.md) has with the later figures.

It is safe because nothing in R4 changes. A receipt in epoch e + 1 promises that its author's closing
of e + 1 will cover the fact, and it counts only once the commit is applied. The author knows the
decision, so it knows that it is a guardian of e + 1. It closes the gap fully because any three
guardians who wake after the first closing have closed, so the commit exists by the time that a quorum
holds the save. The property test in `journal/tests/merge.rs` checks R4 against a direct reading of
the rule, and the hostile simulator checks it against the disks.

## A receipt for facts that have not arrived

"Keep each guardian's newest receipt" and "the settled set only grows" conflict. Let a replica hold
facts 1 to 50 and a receipt for 40. A newer receipt names fact 100 by hash. If it replaces the old
one, the replica can no longer show that this guardian holds anything: 100 may be on another branch.

| Option | Why not |
| --- | --- |
| Assume that a higher position covers ours | Wrong after a fork. A cloned device would see its own branch acknowledged by receipts for the other. |
| Remember the settled set, whatever is held | State would depend on the order of arrival, against the second promise. |
| Keep the newest receipt and the newest that resolves | The same, one level down: which is kept depends on order. |
| **Store a receipt only with its facts** | A receipt can wait behind facts that it names. |

The wait is why there is a receipt for each lane: a note's acknowledgement must not need another
device's photo. Closings are different. They are needed for the commit even if their heads exist
nowhere, so they are stored at once and each head counts when it arrives. An honest one never
replaces anything.

## A guardian that takes a receipt back

"Keep the newest" trusted the author to name more each time. If it named less, a replica that had
counted the first kept its settled facts, and a new replica with the very same statements showed
fewer. So did the old one after a repair, and a wiped device then waited for a view that nothing
supported any more. Both are reproduced in `journal/tests/liars.rs`, for closings too.

| Rule | Same holdings, same state | Never backward | Replicas converge | Bounded |
| --- | --- | --- | --- | --- |
| Keep the newest | No | Not across a repair | Holdings only | Yes |
| Keep the newest, and count again | Yes | No | Yes | Yes |
| Keep all | Yes | Yes | Yes | No |
| Keep the furthest in each branch | Yes | Yes | For receipts | 768 times as many |
| **Replace only with one that counts for as much** | Yes | Yes | Unless neither covers the other | Yes |

The last rule ignores versions in both directions: an older statement that counts for more replaces
a newer one, and a replica that refuses the newer answers with the older. Two that each name
something else leave replicas with different holdings, which the promise allows, until the other
guardians vouch for the facts. No bounded rule does better for closings. Their heads may exist
nowhere yet, so a replica cannot tell which of many will count, and must drop some that might.

The first draft refused honest receipts. One that is given early, in the next epoch, names a device
that the commit then removes, and its successor does not. That was a fault already: through that
head, an old replica could count a fact that a new one did not. Such a head now counts for nothing.
Counting less cannot acknowledge too much, and the guardian names the live device's own tip anyway.
The property test's reading of R4 has the same clause.

## Taking over

The starting design puts "I have taken over" in receipts. It is in the guardian's stance instead,
because leavers must still read it after they have lost access to the receipts.
