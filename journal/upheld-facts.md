# A removed device's facts must be upheld (undone)

This was built for 0.9.0, with its tests and its model, and [undone](#why-it-was-undone). R5 and R11 are as before.

**The attempt:** ancestry and settling stay as they are. A device counts a departed seat's settled fact only if a quorum vouched for it in time, the closings in a base name it, or its own phone built on it with a new key. This changes R5 and R11.

## The problem

A save descends from all that its device holds. So [a device that had missed a removal settled the thief's later writes](bugs/sleeping-device-settles-thiefs-write.md).

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A save names another device's pending facts only as far as it replaces them | A thief overwrites every key. The owner's next edit then settles his log up to that key. |
| A save never descends from those, and dismisses them by hash | Plain use changes: the history's order, and a device of 0.8.0 would show the replaced value beside the new one. |
| Guardians refuse a save that descends from such facts | That save has returned. Its device would have to make it again, which takes room, and 0.8.0 cannot. |
| Such facts do not settle | Views, compactions and mailboxes all name the settled facts by heads, so those must include their ancestors. Replicas of 0.8.0 would differ for good. |
| **They settle, and do not count** | Only devices change, and only after a removal. |

## Why it seemed to hide nothing

- An acknowledged fact is named, in its own log, by one of any quorum's closings (R9). So each base for its removal upholds it. A base that leaves that seat out descends from an earlier base, which is settled with it.
- While its author is a device, a fact is settled only by a quorum's vouching, which goes on upholding it after the removal.
- Each ground only grows with the facts and statements held, and follows from those alone. So no view goes back, and all devices agree. The row is a cache.
- A closing no longer names a departed seat's fact just because another fact descends from it. Or a recovery that came before any base would uphold it.

The last model in `journal/tests/models/bases.rs` tries every four closings over a forked log, below a base that descends from both forks through another device.

## Earlier releases

0.8.0 showed all that was settled, and may have compacted what such a fact replaced. So a base of 0.8.0 upholds everything before it. A new base carries a mark that 0.8.0 takes and never makes: its last parent twice, or a second empty fact.
A body would have been plainer, but 0.8.0 would count it as unreadable.

A device of 0.8.0 can show such a fact as acknowledged while only a new base exists. After its upgrade it lists that fact as an orphan, as the others do.

## Why it was undone

That last difference was taken for rare and harmless, which was wrong. The tester of agreement (a model) showed two losses beside a device of 0.8.0:
[an acknowledged save went back](bugs/old-tablets-acknowledged-save-is-orphaned.md), and [a current value was compacted](bugs/old-tablet-compacts-current-value.md).
The earlier case `late-value-settles-without-chunks` failed too.

A next attempt must know that every device that stays goes by the new rule before any does, and must keep that case passing.
