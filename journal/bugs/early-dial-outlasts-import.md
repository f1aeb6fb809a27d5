# After an early question under B's key, B's import does not end the wait
**Promise.** P256, and import.md's example: "Bo's `sync` fails until B is imported". It is only a stall, and 0.8.0 does the same.
**Trigger.** A is imported, and both addresses lead to the service. One guardian syncs. B is then imported.
**Expected.** `sync` succeeds, as in the control, where nobody syncs early.
**Came.** Exit 5 for the guardian and the tablet, until a quorum has woken.
**Cause.** By reading: the phone brings its stamp from B, for which the lineage cannot account yet. `note_asker` (`kinfold-core/src/relay/refill.rs`) opens a `Lost` gap, which no import ends. The project's test uses phones of 0.7.0.
**Repeats.** 3 of 3. The control passes.
**Cure to try.** Do not judge a stamp under an old key whose mail is not in. Or correct the example.

Found by the tester of services (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/services/.
