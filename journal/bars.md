# Every removal ends in a commit

## The problem

Up to 0.9.0, a removal that found no such device was refused, and left a letter for the other devices. A letter is not agreed on: it goes with its author's seat, carries
its author's idea of the time, and reaches relays one by one. Three rounds of fixes ([1](bugs/losing-addition-outlives-removal.md), [2](bugs/new-key-forgets-unwanted-phone.md),
[3](bugs/finished-addition-outlives-removal.md)) left seven cases in which another device's addition seated the stolen phone. One of them, `retired-remover-leaves-thief-seated`, needs no fault.

## The rule

If the phone has no seat, its removal proposes a **bar**, which is a rotation whose nonce is a hash of the phone. The removal stays open until its own proposal wins.
The chain then orders it against every addition, and the chain is the one thing that no fault loses or misdates. No format changes, and earlier releases see a rotation.

This adds one condition to R6: a guardian approves no addition against a proposed bar, nor an earlier release's addition against a committed one. Withholding an approval cannot break R6 or R8's
single winner. It costs no progress either, because the bar itself gets the approvals. A barred addition is also left out when a guardian picks the most approved proposal.
Otherwise guardians that had spent their free approvals would all wait for a leader that none of them approves.

## Options

The model is `crates/kinfold-core/tests/agreement/bars.rs`. Its first form, in Python, had two additions, two removals and a rotation, and held in 686,007 states.

| Option | Result |
| --- | --- |
| Letters, as in 0.9.0 | The model seats the phone for good. |
| An addition is void after any other device's commit | Fails unless removals commit too, and then every rotation refuses honest additions. |
| Bars that only the adding device heeds | Holds among upgraded devices. An adder of an earlier release seats the phone. |
| **Bars that guardians heed too** | Holds, also with such an adder. |
| A ban for good | A mislaid phone would have no way back but a new phone key. |

## Choices within the rule

- **A bar ends as done.** The trial ended it as refused, as 0.9.0 did. But "refused" means that nothing took effect, and of two devices that remove the same stolen phone, one would report a failure.
- **A device's own removal refuses its earlier additions when it wins.** The trial instead counted its own commits against all its additions, and then moved the date of the later ones.
  That would have refused an addition that 0.9.0 had already proposed behind a removal, although it could still win.
- **The letter stays, and is still heeded.** The trial deleted it. A remover of 0.9.0 sends nothing else, so an upgraded adder would have seated a phone that 0.9.0 kept out.
  `operations/unwanted.rs` can go when 0.9.0 no longer has to sync. An upgraded remover also proposes the bar for each letter that no commit has answered.
- **The nonce now marks the addition that had heard a letter,** and not the one that had not. An addition that 0.8.0 had queued has no mark, and so counts as unaware.

## What it costs

One commit for each such removal, and so also for the second of two removals of one phone. An addition that is asked for while that is open is refused.
A device of an earlier release cannot add a phone that was ever barred: its addition waits until it is cancelled or the device is upgraded.

An addition that a quorum approves before it hears of the bar still wins. The phone then has its seat until the remover's next wake, and the removal is open for all that time.
If the adder runs 0.8.0 or earlier and a quorum of guardians runs 0.9.0 or earlier, nothing heeds the bar.

## The refusal that stays

`later-addition-taken-for-unwanted` asked that an addition go ahead although its device had not heard the end of a removal. We tried again to tell that from a theft after the addition.
The two histories differ only in the order of two calls on devices that do not meet in between, so only a clock could tell, and clocks may be wrong. The addition is refused.
