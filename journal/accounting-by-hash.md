# Accounting for a successor's values by hash

**Decision:** a former value counts as copied only if the successor names its hash, and as replaced only under a settled write or one that its own phone brings. [R20](../docs/protocol/succession.md) has the rules.

## The problem

Each round of patches to the marks left testers six new cases. Eight of the twelve that were open had three causes:

| Cause | Cases |
| --- | --- |
| A mark's positions stood for "copied, or replaced for good". Nothing else outlasted a compaction, and nothing checked it. | A repeated mark, an old mark without its copies, a value that showed again under a mark, and two passes that left copies but no mark |
| Any pending write replaced a value for good, though it could become an orphan. | The founder or a joiner had heard a thief. |
| A value lost its name in a second successor. | Twins, and a listed copy |

## Options

| Option | How it was tried | Verdict |
| --- | --- | --- |
| Trust marks, with more conditions | Model | One mark without its copy loses a value, whatever made it. |
| Leave by marks, and look at values only in a pass | Model | It loses a withheld value. |
| Each mark lists the values that it has passed over | Argued | A pass that is cut short has no mark, and twins in a second successor still differ. |
| Compact a copy only under a mark | Argued | The pass needs the room that the compaction would give. |
| Tallies, and an audit of every value | Model, and built | The guesses about 0.8.0's marks are gone. |
| Set a withheld value aside at once | Argued | With a lost quorum all edits are pending, and `wait` fails on any orphan. So the documented steps would fail in plain use. |
| Leave it until its replacer joins, or `succeed` runs again | Model, and built | The documented order sees no difference. |
| Never end a copy for another phone's pending write | An existing test refused it | Each repeated `succeed` put the new value beside the last. A device now sets its own copy aside, and the end descends from that. |

A thief's pending delete and that of an honest tablet which is lost look the same to a founder that has not heard of the removal. So neither copying nor dropping is right, and the value becomes an orphan.

## The checks

The model `tests/agreement/succession/accounts.rs` fails under each of four earlier rules. `storms.rs` runs real nodes through up to three successors, with a thief, removals, full journals, kills, lost folders and phones, and compactions.
It found [one more bug](bugs/twin-outlives-dismissed-copy.md).

## Costs

- A tally takes 8 bytes for each copy, for good. A copy of a copy takes 16 more, and 8 more in its tally. A further successor takes over the lists.
- Every pass reads every key and all lists, and opens its own copies once more. So does the first `status` after an opening, a new mark or news of the former journal, while that is kept.
- `abandon --former` is refused while another phone's pending write hides a value, until that phone joins or `succeed` runs again. The latter makes orphans, which fail `wait` until they are kept or discarded.
- If a third device's copy of such a value exists, it shows beside the new value until the replacer joins.
- Copies from a pass that was killed, or a later pass of 0.8.0, wait for the weekly look before a compaction names them. It tallies 4,096 at a time.

## What is left

0.8.0 kept no tallies. After a compaction in such a successor, a copy that was deleted looks the same as one that was never made.
The founder's first mark is then trusted, since all deleted values would otherwise return as orphans. That goes only for values that [no thief may have hidden](bugs/old-mark-and-compaction-hide-lost-value.md).

One device can set a value aside while another copies it. The orphan then stays until the owner discards it, even if she has replaced the copy. Seed 560 of an earlier form of the storms showed that.
Discarding it unasked could race with the taking back of that copy, and lose the value. `known_issue_a_value_in_doubt_goes_once_the_owner_has_replaced_another_devices_copy` shows it.
