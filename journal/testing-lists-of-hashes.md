# Testing lists of hashes

[The rule](lists-of-hashes.md) was read for ways to lose or hide a save, show a replaced value, or make replicas differ. Each suspected order then ran on real programs as separate processes, with guardians of 0.9.0.
None lost an acknowledged save. Two causes were found in the rule as it was first built. Each script repeated, passed without its trigger, and passed on 0.9.0.

## A sleeper shows a replaced value after a compaction

A compaction leaves a device's index as it is. That was harmless while each write descended from all that it replaced. A list reaches only the writes that its author had indexed, and at most 38.
The others stay hidden only through a later write of their log, or through another list. A sleeper gets that write without its body.

| The sleeper holds | Meanwhile |
| --- | --- |
| A tablet's first draft | The tablet saves 40 more, and another device deletes them while all are pending. One compaction follows. |
| A film's first version | A second replaces it, and the first is compacted. A new device deletes the key, and the second is compacted. |
| Its own film | A note lists it, and a device without the film lists that note. Two compactions drop the film and then the note. |

It then lists the old value as current, and the other devices do not. `get` finds no body, and `export` fails.
**Fix.** A settled write counts as replaced once it is compacted. That first went by position, and so left out forked logs, where the old value still showed.
It now asks whether this very fact was released: its body is dropped, or a release that is not yet applied names it below one of its heads. A compaction asks the same before it drops a list.

## A deleted value is never freed if it lists an orphan

A compaction keeps a replaced write while its list names one that is neither an ancestor of a current write nor compacted. An orphan is never either.
So a sleeper overwrites a thief's put with a film, and deletes that later. The delete lists the film and does not carry on its list, and the film stays.
By reading, a thief could fill the quota in the same way, with a hash that he has made up.
**Fix.** A compaction keeps only such a write's last fact, and frees its chunks. An unsettled hash keeps even that only while both writes' devices have their seats. The four scripts are in `tools/cases/space/`.

## What held

- Four random histories of 70 steps on three devices, with notes, large values and deletes. All showed exactly the values that no writer had been shown, and so did a recovery after a compaction.
- A device that was put back to its folders of 0.9.0 refused to read or save.
- A phone of 0.9.0 that guardians of 0.9.0 recovered to showed the listed values, as documented. It was asked to compact and was upgraded, and then it and a further recovery showed the right ones.

Successors, parked and lost writes, the spare log and a thief with altered software were only read.
