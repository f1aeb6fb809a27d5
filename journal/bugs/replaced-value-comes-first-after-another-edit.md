# A value that only a pending write had replaced came first after a further edit

**Found by** a developer (a model), while checking `edit-of-pending-edit-leaves-first-value`.

**How it showed.** A film was replaced by a pending save, and that by an acknowledged note. A metered device that had only the note edited it. `get` then preferred the film to the edit.

**Cause.** The note's [hint](../one-rule-for-values.md#the-two-conflicts) put the film behind it. Only a writer that held the pending save gave that hint again.

**Fix.** A put repeats the hints of its own or settled writes, while it lacks the value and that save is not settled. It ends nothing that those do not.

**Test.** `nor_does_it_after_edits_by_a_device_that_lacks_that_write_too`.

**Cost.** About 90 bytes in those edits.
