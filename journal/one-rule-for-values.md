# A write ends a fixed set of writes

## The problem

With a few hot keys, half of 329 recorded runs showed a value that came back, one that lost both names, or a wrong history.
About ten mechanisms decided whether a write was hidden, and a read heeded only the current writes.

## The rule

**Reading.** A write shows in a view unless any write of that view ends it. A release ends what it names, once its own heads are settled.

**Writing.** A write ends each write of its key that its device holds, and whatever its own or settled ones among those end.
It leaves alone a value that does not show, and that a batch's delete ends or spares, unless it descends from that batch or an ancestor has ended the value.

**Compacting.** A replaced write stays while it alone ends an unsettled one. If that one is settled, both go together.

Hiding is a union over the view, so it only grows. A write repeats no pending list of another device, so a thief gains nothing.
Each write ends all that the earlier ones of its log do, so a read needs only the last of each.

## Options

[The first model](one-rule-for-values/options.rs) has four devices, two keys, both lanes and two batches. Four saves make up to 9.0 million histories for each option.

| Option | The model finds |
| --- | --- |
| 1f96463d | Values return, renamed ones lose both names, and notes wait. It finds eight of the reported cases by itself. |
| That, with a cure for each case | Values still return and lose their names. |
| Take a pending write only with all that it lists | The same. |
| End only what shows | Replaced values show in plain use. |
| Repeat pending lists | A thief's list hides a value. |
| Descend from the rename | A thief's write settles. |
| Refuse while the rename is pending | A metered device still loses the name. |
| Leave unshown values to another's pending write | An edited and renamed value is lost. |
| Read only current writes | Values return. |
| Ignore the delete's own spares | With five saves, an earlier version is lost. |
| **The rule** | Only the two conflicts below. |

## Wrong guesses

`tests/agreement/ending.rs` adds compactions, forks and damage. Each of these was built or planned, and that model refuted it.

| Guess | What went wrong |
| --- | --- |
| A write may spare what an ancestor has ended. | The last write of a log no longer tells all that the log ends. |
| A compaction may trust a spare whose batch is settled. | The next write of that log need not repeat it, so the value returned once the batch was dropped. |
| A rider counts for its whole seat. | A snapshot of that phone hid a value that it had never held. |
| Only a value that is held needs a spare. | A damaged phone dismissed its own lost save by place, though it held the rename of that. |
| A delete may carry hints too. | Later writes took them for spares, and a replaced value showed. |
| A batch's delete needs only the spares that a put does. | With room for one, an earlier version of a renamed value lost its name. |

Two more fell to the recorded runs of hot keys.

- All spared values came last. So two values changed places when a later write spared one of them, in one run of eight. Values now go by their own number of spares, which is fixed.
- `changes` counted every answer that had the app read, so two tokens differed though nothing had changed. It now counts one for each state.

Others fell to a tester (a model) and to the hostile simulator.

- Past eight spares a note descended from the settled batches, so that no protection would go. After nine posts a metered tablet then fetched all their photos.
- Past 64 every save was refused, also on the phone whose own batches those were.
- Any dropped fact before a batch passed for a part of it, which stopped the reads of most metered sleepers. A batch's first write now says that it is.
- Any delete in a bulk lane passed for a rename. When a kept orphan's plain delete became an orphan again, the old value showed beside later edits.
- Each device checked that a compaction kept the writes which it would have kept itself. That depends on the pending facts that it holds, so it could cancel an honest one.
  Two of 400 `renames` seeds had space that never came back, and one of them had such a cancel. [A later fix](bugs/space-never-comes-back-after-renames.md) has the cause.
  Letting only the planner look was tried, and taken back: a thief's compaction could then bring a replaced value back, which `a_compaction_is_cancelled_if_it_names_a_list_without_the_photo_that_only_it_hides` caught.

A batch's delete still names its own values as spares. No read needs that, but a phone of 1f96463d would otherwise end them.
A put also lists the first values that it spares. Without that, such a phone preferred a renamed photo to the note that had taken its name.

## The two conflicts

They arise if only another device's pending write has replaced a value, since that write may be a thief's.

- **The writer holds the value.** It is ended, though it may never have shown. The save would have ended it without the pending write too.
- **The writer lacks it.** It shows beside the new value until that pending write settles. `edit-of-pending-edit-leaves-first-value` shows this.

The second has no cure. An honest tablet's edit of a film, and a thief's write that lists the film's hash, are the same facts to a laptop that lacks the film.
If the laptop's edit ended the film in the first history, a thief could hide any value with it in the second. The model's `RepeatsPendingLists` shows that.
Counting the list once its seat has a later acknowledged save fails too: the thief's seat gets saves acknowledged until its removal.

So a put gives a **hint**, which later puts repeat: it spares such a value for the pending write. That ends nothing new, but a value comes after each write that spares it.
The order can still be wrong if the put already has eight spares, or its list is full.

## Cost

- No field is new. Phones of 0.9.0 ignore spares, as before.
- A value that a large batch has deleted takes about 90 bytes, or 135 if it is large, in later notes of its key. Past eight for settled batches the oldest go, and a metered device lacks those values until it has their batches.
- A write that needs more than 64 spares for pending batches goes in the bulk lane, behind its device's own. If they are another device's, it is refused.
- A write walks those of its key that it does not descend from.

## Left open

An edit by a device of 0.9.0 descends from one put of a batch, and so settles the puts before it. Its facts are signed, and a guardian cannot read the marks.
Hiding those puts until the rest has settled would lose acknowledged values if their device is then removed. Such a batch [is now completed](bugs/earlier-devices-edit-settles-part-of-a-batch.md).
