# guardians-see-answered-report-for-good

**Promise.** guardians.md: `seat_lost` "ends with their next proof" if only a copy said so.

**Trigger.** A copy of g1's home syncs once. Everyone then wakes for four days.

**Expected.** No trouble anywhere. **Came.** The owner sees none. `status a` on g2 and on g1 itself says "needs a new seat: its phone lost the key". It outlasts `guardians deal`.

**Cause.** `has_disowned` (node/challenges.rs:117) wants a challenge of this phone's own to be met, and only devices set challenges.

**Repeats.** Deterministic, and with 0.8.0 too. The control has no copy.

**Cure to try.** On a phone that is no device, go by `unreported_version` alone.

Found by the tester of people and their phones (a model).

**Fix.** A phone that is no device goes by who has had the last word (`Journal::report_stands`). A report from before the seat has version 0, so a proof does not outweigh it, and the original now answers it too.

**Test.** `everyone_sees_who_has_the_last_word_though_the_copy_is_from_before_the_seat`.

**Cost.** One letter for such a report.
