# After an early question under B's key, B's import does not end the wait
**Promise.** P256, and import.md's example: "Bo's `sync` fails until B is imported". It is only a stall, and 0.8.0 does the same.
**Trigger.** A is imported, and both addresses lead to the service. One guardian syncs. B is then imported.
**Expected.** `sync` succeeds, as in the control, where nobody syncs early.
**Came.** Exit 5 for the guardian and the tablet, until a quorum has woken.
**Cause.** By reading: the phone brings its stamp from B, for which the lineage cannot account yet. `note_asker` (`kinfold-core/src/relay/refill.rs`) opens a `Lost` gap, which no import ends. The project's test uses phones of 0.7.0.
**Repeats.** 3 of 3. The control passes.
**Cure to try.** Do not judge a stamp under an old key whose mail is not in. Or correct the example.

Found by the tester of services (a model).

**Fix.** While a gap awaits that relay's import, the mailbox keeps such stamps, and the import judges them. One that the imported mailbox cannot account for is a loss, as before.
The guardians who had spoken for the gap must speak again, since the stamp may also be the service's own, from before a restore.

**Given up.** Not judging the stamp at all. The phone then replaces it with the service's, and an import of a folder that had gone back goes unnoticed.

**Tests.** `a_stamp_that_comes_before_its_relays_import_is_judged_by_that`, and `early-dial-outlasts-import`.

**Cost.** One more row, of up to 32 stamps, in a mailbox that is asked too early.
