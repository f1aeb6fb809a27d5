# Space comes back by itself

**Decision:** devices propose compactions unasked. One needs no yes, and is released once a quorum of guardians
has counted 90 days, and 30 since the last recovery or removal. Every device checks it, and any can cancel it.
This changes R6 and R17.

## The problem

With 50 MB live and 1 MB overwritten each day, 0.5.0 refused saves on day 217 and for 32 days after. Somebody had
to notice, propose a compaction, ring three guardians and wait 30 days. Deleted values stayed for ever unless they did.

Each compaction also named all that had ever been replaced. Once that was 32,768 spans, they used up the
proposal, and later compactions freed nothing in the logs that came after.

## The first design, and why it would have freed nothing

The plan was: no yes, each guardian waits 90 days, and an objection, a recovery or the proposer's removal cancels
it. The fleet's usual mix rules that out. Of 175 operations a year, 5% are recoveries and 15% replace the oldest
guardian.

| In that mix | So |
| --- | --- |
| A recovery comes every 42 days. | No compaction would live for 90. With recoveries at random, 12% would. |
| A guardian's seat lasts 70 days. | No guardian would ever have held one for 90. |
| A device lasts 42 days. | No device would know when to propose the release. |

That is arithmetic, done before any code. Few people live like that, but one who replaces three guardians in a
season would have met the same wall.

## Options

All were argued, and only the chosen ones built.

| For recoveries | Why not |
| --- | --- |
| Waiting bytes do not count against the quota | Nothing is ever freed, and the guardians' disks pay. |
| Count the age of the heads, not of the compaction | A thief names live values under old heads, and waits only 30 days. |
| Only every second recovery cancels | A body can then wait 180 days, which with 105 MB live does not fit in 268. |
| **A recovery or removal adds 30 days, and the device cancels if there is room** | Chosen. |

So a journal under a third of its quota behaves as first planned. A fuller one keeps the time served. While
recoveries keep coming, each brings its own quarter of a quota, which at 1 MB a day outlasts the 30 days.

| For new guardians and devices | Why not |
| --- | --- |
| A newcomer follows any guardian that approves | It needs a guardian of 90 days' standing, and lets one liar decide. |
| Six commits of 15 days each | Each step needs a device awake, so a phone that was away for a year still waits 75 days. |
| The proposer's wall time as a hint | A wrong clock can keep every release waiting for a compaction that is not due. |
| **Guardians state what they have left, and nobody waits longer than the t-th shortest** | Chosen. |

The statement also tells devices when to propose, and gives a guardian its count back after a lost data folder. One
release names all that are due, because there may be only 12 quiet days between two recoveries.

## Why it is safe

The claim: no honest guardian approves a release until 90 days have passed since the compaction was committed, and 30
since the last recovery or removal.

1. A guardian starts to count once it holds the commit, by [steady time](steady-time.md). So what it has left is
   never less than what is really left.
2. That stays true of a statement as it ages, unless a recovery or removal follows. So a statement counts only if
   it is from that epoch or a later one.
3. The t-th shortest is no shorter than some honest guardian's, so taking it keeps 1 true.
4. A release is a proposal on one prior state. Whoever approves it holds every recovery, removal and cancellation
   before it, and it loses to any that wins that state.

The release must come from a current device, so a thief who has been removed cannot finish what he began.

Guardians cannot see whether a compaction names a live value. With yeses, a call to the owner stood in for that. Now
every device reads each compaction against its own index, and cancels it if it names a write that no settled write has
replaced, or a chunk of one. Guardians approve only a compaction whose heads are settled, so devices can always get
what they need to check it.

**What is lost.** A thief with an unlocked device can now destroy data without fooling anybody, if for 90 days no other
device of the owner's wakes, nobody removes him, and no three guardians say yes to a recovery.

## The model check

`journal/tests/models/waits.rs` runs the production `Waiting` through 150 days in steps of 30, with two honest
guardians and one who always says "over". Any guardian's clock may miss any step, statements may be old, data folders
are lost, guardians are replaced, and up to three devices are removed.

| Rule | Result |
| --- | --- |
| As built | 400,296 states. No early approval, and nobody waits longer than an honest guardian has said. |
| One guardian's word is enough | Approves on day 0. |
| Statements from before a removal count | Approves on the day of a removal. |

The vote itself is unchanged: the rule only decides when a guardian approves.

## What went wrong on the way

- A guardian held back releases while its yes to a recovery was in its waiting period. The first test of that lost
  the data: in the wake in which that period ended, the guardian gave the release its third approval, before the
  recovery had its own. It now holds back for as long as it has said yes.
- A value could still be read after its release, from the device's cache of the last two runs.
- A thief can write a value that names the chunks of a live one, and delete it. An honest device would then have named
  those chunks by itself. It now leaves out whatever a needed write names.

## Pace

A device looks once a week, which reads its whole index. It proposes at once for a 64th of the quota, and after three
more weeks for anything less. So a replaced value is held for 90 to 118 days, plus the time of two agreements. A busy
journal pays up to two commits a week, and one with only small changes two every four weeks.

Each compaction names only what no earlier one has, large values first. Replicas sum the released spans in one table, so
checking a run without bodies reads one row, where 0.5.0 read every compaction in the chain.
