# An upgrade changed which value of a key came first

**Found by** the tester of operators' tools (a model), on the real programs.

**How it showed.** Under 1f96463d, a phone renamed a value and saved another under the old name, while a tablet edited the first. After the phone's upgrade it preferred its own value, and the tablet still preferred the edit.

**Cause.** [Values went by their number of spares](../one-rule-for-values.md) before their ancestors, so that a write would come before what it spares and move no other. That release wrote spares too, and ignores their number.

**Fix.** A spare counts only if its value is no ancestor, since the ancestors put a write before the others anyway. And it counts only in a write that has notes of moves, which no earlier release wrote. Both are fixed when the write is made.

Dropping the count was rejected. Two values then change places when a later write spares one, as they did in one run of eight.

**Tests.** The case of this name, and `a_spare_of_its_own_ancestor_puts_no_value_before_one_with_more_ancestors`.

**Cost.** None.

**Left.** If an upgraded device saves a note under the old name of a large value, and another edits that key meanwhile, a device that has yet to upgrade can prefer the other of the two. Both show on each. `released-tablet-prefers-another-value` shows this.
