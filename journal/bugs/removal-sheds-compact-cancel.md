# A cancel of a compaction went with its device's seat

Case removal-sheds-compact-cancel. Found by the tester of the core under load and faults (a model).

**How it showed.** A device ran `compact --cancel` and synced, and was then lost and removed. If the removal won the epoch, in a journal over a third full, the
values went after 30 days and not 90 (P73). A recovery did the same to a compaction that had no yeses.

**Cause.** Only current devices' objections counted. A removal ends a deletion, but only prolongs a compaction.

**Fix.** A removed device's cancel or objection stands against the waits that began before its removal, so guardians hold those back and devices cancel them. It also ends
the requests that were queued by then. Replicas now keep the objections of the devices that a recovery removes, for one generation. This changes R17.

**Why it is safe.** It only ever keeps values. A removed thief can end the waits from before its removal once, as it could have with its seat, and no later one.

**Tests.** The model check in `tests/node/cancels/leaving.rs`, and `a_removed_device_can_hold_back_only_the_waits_from_before_its_removal`.

**Cost.** Up to 60 more days until space comes back after such a removal, and one small statement for each device of the last generation.

**Given up.** Refusing every proposed `compact` at a removal, as for deletions: one that nobody opposes must go on. Letting a removed device's cancel stand against
every wait: a thief with a bad relay could then stop all compactions.

**Missed at first.** A guardian change or a second recovery dropped those objections: [guardian-change-sheds-cancel.md](guardian-change-sheds-cancel.md).
