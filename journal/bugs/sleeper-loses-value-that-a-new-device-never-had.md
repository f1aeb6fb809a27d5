# A sleeper lost a renamed value to the note of a device that never had it

**Found by** a developer (a model), by reading.

**How it showed.** A large batch renamed a draft, and a compaction dropped the old one. A device that joined afterwards saved a note under the old name. A metered sleeper then showed the draft under neither name.

**Cause.** That writer could spare nothing. The reader looked only for moves that had come without their bodies, and this one had not come at all.

**Fix.** A noted move [must be held with its body](../a-sleepers-view.md).

**Test.** `a_sleeper_waits_for_a_large_rename_if_the_value_was_dropped_before_a_note_could_spare_it`.

**Cost.** That sleeper answers `busy` until it has an unmetered link.
