# A kept orphan hides its phone's later edit

**Found by** the tester of successors. It came with [firm writes](../firm-writes.md), so no release has it. Its case is `tools/cases/succession/kept-orphan-hides-its-phones-later-edit.sh`.

**Trigger.** The founder has heard the tablet's pending "older", but not its "later". The owner keeps the orphan, and then the tablet joins.

**Expected.** `get` gives "later". **Came.** "older" first, and "later" beside it. A later delete had no effect.

**Cause.** The kept value was a save like any other of the owner's, and a pass puts its copies beside those.

**The rule.** A write that a pass is the first to copy replaces the kept value of a write that it had replaced. A delete is new while no list has it. The kept value stays in the history.

| Option | What it gives |
| --- | --- |
| The kept value is a copy. | The owner can keep the orphan over the edit's copy, before the joiner's list has settled. That list then ends the kept value, and the key has none. The model finds this. |
| Any save gives way if it ends the replaced write. | The owner's own edit of a pending copy ends that write too, and would be lost. So a kept value names it twice, which means nothing more to 0.9.0. |
| **It gives way to a new write only.** | The model, `tests/agreement/succession/kept.rs`, finds nothing. |

**What that left.** The two still stood side by side in these cases, so [another rule](../kept-orphans-are-copies.md) has taken its place.

- The joiner's pass has not heard of the kept value, or that is another device's and still pending. A pass may not descend from it then.
- The key has a further value that must stay, or the kept value has itself dismissed a write.
- A compaction of the former journal has dropped the kept write.
