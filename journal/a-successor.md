# A successor for a lost quorum

**Decision:** `succeed` copies the values into a new draft in the same home, and ends nothing in the former identity. [R20](../docs/protocol/succession.md) has the rule.

## The problem

An owner who had lost three of five guardians was trapped with all her devices in hand. No change could commit, and `abandon` and `create` were refused.
Her only way on was to export, and to start a new home, which cost her seats as a guardian.

The identity itself cannot be kept. Any group that may commit must meet every three of the five guardians, so it has three of them.

## Choices

These were argued, unless they have numbers.

| Question | Built | Not built, and why |
| --- | --- | --- |
| How do a key's concurrent values survive, when one device writes them all? | Each further value goes to a log of its own, which follows nothing. The preferred one follows all that those do, so it stays first. | One after the other: the next compaction would destroy all but the last. Under new names: apps would not find them. |
| How does a second device know what is copied? | A mark with the tip of each log, saved after all copies. | Looking in the successor's history alone: it lacks what the founder had replaced, so that would come back. |
| When does it copy? | Unasked once, as it joins. Later only when asked. | Always: a thief with a former seat could write into the successor for ever. |
| Whose invitation may a working device accept? | One that a present device of its identity has signed. | Any that names the identity: a stranger's invitation would be handed all the data. |
| Where is the claim? | In the genesis, encoded as a variant of its own, so other geneses keep their bytes. | |

## What went wrong on the way

| First build | How it showed | Now |
| --- | --- | --- |
| One commit for the whole copy, so that a kill leaves nothing. | 240 MB of values took 256 MiB of memory. | A commit every 4 MiB, and 29 MiB. An opening drops an unfinished draft. Going on instead would leave a phone with a full disk stuck. |
| The mark covered all that the founder had indexed. | In a halted journal the founder cannot open the other side's saves, and the second device skipped them. | A mark stops before a log's first fact that did not open. |
| It copied what ordinary reads show. | Saves behind a damaged one show only after a quorum has answered, which a lost one never does. | It copies what stale reads show. |

With the development build on a shared machine, one run each: 100 values of 2.4 MB took 1.2 s, and 100,000 of 200 bytes took 1.7 s and 31 MiB. The phone answers no other call meanwhile.

## What is left behind in the former journal

The first build let `status`, `wait` and `sync` look at the successor alone. Scripts on the real program then showed six wrong answers or traps.

| What happened | Now | Not built, and why |
| --- | --- | --- |
| A cancel was set aside unsent, and the identity was deleted while each `sync` succeeded. | `succeed` refuses. If the cancel is set aside anyway, the device still objects, and a late one fails `sync`. | Refusing `accept` too: without a quorum the cancel never commits, so that device could never join. |
| `abandon --former` gave up acknowledged values for pending copies. | It waits until the marks are acknowledged. | Waiting until nothing is pending: a busy app never gets there. |
| `wait` ended on a device whose saves had not fitted, or were lost before it copied. | They count as pending or lost in the successor. | Counting all uncopied facts: a thief with a former seat could hold up `wait` for ever. |
| A founder that had lost its draft's folder waited for its own mark. | The founder waits for none. | Copying again unasked, which would take in a thief's later saves. |
| No device could join once the founder had abandoned the former identity. | The claim is a reserved value of the successor. | Keeping it in the vault, which a recovered phone lacks. |
| A dropped draft left a summary without its rows, which read as damage. | The summary goes too. | |

## Deleted values that came back

At first a copy was an ordinary save, which a second device matched to its original by date and bytes. An ordinary save replaces all of a key's values, so
to drop one the device saved the others again. A mark named 512 facts below its tips, and what lay below those was copied. Tests showed four ways back for a deleted value:

1. A value that was saved again outlived the owner's concurrent delete.
2. A device that was over 512 facts behind took that for a fork.
3. Two devices copied the same save at once, and the owner deleted one copy. Or one copied what the other had already replaced.
4. A device with no mark put its older value beside the founder's copy.

| Option | What it ends | Verdict |
| --- | --- | --- |
| Name the original as a repair of 0.7.0 did, in the same journal | 1, if only one value stays | Two values that stay would replace each other. |
| A copy names its former save, and those that it ends | 1 and 3 | Built. It costs 10 bytes a copy, and 8 for each save that it ends. The matching by bytes and the saving again are gone. |
| Only a save's author copies it | 3 | A lost device's saves would have no copier. |
| A tag in the mark for every fact | 2 | Up to 4 MB for a journal of small saves. |
| Leave what is in doubt in the former journal | 2 and 4 | The owner could only give it all up or copy it all, and it would go with its device. |
| Show it as an orphan in reads of its key | Neither | A lag is far commoner than a fork, and most apps show a key's first value. |
| Keep it as an orphan under a reserved key | 2 and 4 | Built. Marks are back to tips alone. A short fork now needs the owner's word, where it was copied unasked. |

**A wrong guess.** A device seemed to have no need to end a replaced save that is in doubt, since nobody else would copy it. The model refuted that
in 11 steps: the founder can get the forked save later, and copy it.

A compaction must drop an ended copy before the write that has ended it, or a new device would show that copy.

## A copy that stays unsent

A device can sleep through a compaction with its copy of a save unsent, since second yeses stand in for its consent. The other copy was then dropped, and with it all trace that the
original was deleted. A test showed the value come back. Only the last of these was built.

| Option | Verdict |
| --- | --- |
| Never drop a copy | Deleted values would stay for good. |
| Each write hands on the originals that its key has ended | A read and 9 bytes for each later write, and the list has a bound. |
| A lasting note for each copy | Twice the facts. Leaving out the founder's first pass fails for a device that copies with no mark. |
| The late device ends its own copy | The value shows until it has, and for good if that device is then lost. |
| No second yes for such a compaction | One silent device would hold up all other space too. |
| Each device states which copies it has read | One statement for each device and pass. It rides on the weekly survey, so a wake costs no more. With several devices, no copy goes in its first week. |

Only the device that plans a compaction looks at those statements. If the check did, a device that joins during the wait would cancel it. The model fails without any one of its four conditions.

## An original that a compaction has dropped

A device ended only the copies whose originals it found in its index. After a compaction and a fresh fetch the index has no replaced writes, so a sleeper's copies of old values showed for good.
Such a device cannot end them in advance either, since it does not know which dropped saves were of which key.

| Option | Verdict |
| --- | --- |
| Look for dropped originals during a pass | It misses a copy that arrives after the pass. A test showed that. |
| A write ends all of its key's originals below some positions | It needs no later check, but ends the wrong side of a fork, and each copy would list every log. |
| List the hash of each dropped save | Eight bytes for each save in the history, and a look-up in each read. |
| A copy names its original's position, and each device checks each copy once against its former log | Built. It adds about 4 bytes to a copy, and one more reading of the others' writes while the former journal is kept. It also ends what a device has copied with no mark to go by. |

The check runs unasked, so it must not carry a thief's later delete into the successor. It therefore leaves a key alone that has a write beyond the marks.
If every device that holds the replacement gives up the former journal before such a copy arrives, nobody is left who can check it.

## A copy that arrives when its replacer is gone

So a stale copy shows once the replacer has run `abandon --former`, or is lost. The replacer's mark is still there, and had it reached the stale device first, the value would have become an orphan.

| Option | Verdict |
| --- | --- |
| `abandon --former` waits until every other device has read the mark | It does nothing for a lost device, and one sleeping tablet holds it up. |
| The stale device checks its own copies when a mark arrives | The value stays if that device is lost too. |
| Each read compares copies with the marks | Every read in a successor would pay, and a compaction would not know what is hidden. |
| Any device ends a copy that a mark passes over, and saves its value as an orphan | Built, and taken back: [passed-over-copies.patch](passed-over-copies.patch), which applies to 912a1cb3. |

A mark passed over a copy if it named the original or a later fact of that log, and followed no copy of that original. We guessed that a wrong verdict would lose nothing, since an orphan is never discarded unasked.
The rule passed its model check, but the real programs broke it in three ways:

| Find | Cause |
| --- | --- |
| With no fault, acknowledged values showed only as orphans. Their device had copied them while it changed its key. | A second device copied amid its download. It counted the old seat's copies as known, but its mark did not follow them, since it lacked the base that adopts them. |
| An acknowledged photo was lost. It was on one side of a forked log, and the device with the other side was lost after one slow wake. | The write that ended the copy went in the main lane, and settled without the orphan in the bulk lane. |
| Of 40 copies that a mark passed over, 25 still showed. | Each key took a new stream, until the seat had all its branches. |

Each may have a cure. But the rule hides values unasked on indirect evidence, and two of the finds are worse than the narrow case that it was for. So that case was a known issue of 0.8.0. [Lists of replaced saves](lists-of-replaced-saves.md) ended it.

## The checks

The model has one key and two devices. The founder's log may fork, and the founder may copy twice. Each of twelve wrong ways loses a value or brings one back.
The simulator makes a successor on a copy of each device's disk during the storm, and compares all values.
It does not run a successor online. Tests on the real code do, with a thief who succeeds during a recovery and a failure at each write.
