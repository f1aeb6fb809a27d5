# An edit by a device of 0.9.0 settled only the first puts of a batch

**Found by** a tester (a model), on the real programs.

**How it showed.** A tablet was removed while its batch of three puts was pending. A laptop of 0.9.0 edited the second. The first was then acknowledged, and the third stayed an orphan for good.

**Cause.** That release descends from the one write that it edits, and no guardian takes the rest from a removed seat.

**Fix.** A device that sees this adopts the rest of the batch with a base. A thief gains nothing: the same edit would have settled those writes if he had put them first.

The first plan completed any batch that was settled in part. But a thief could then give an ordinary write a count, and add the rest after his removal.
So the removal's closings must lack that part, and an edit that descends from no base of the removal must have settled it.

**Tests.** `a_removed_devices_batch_settles_whole_if_an_earlier_release_has_edited_a_part`, and the case of this name.

**Cost.** One more base. The rest is pending until the guardians' next wakes, so the settled view has a part of the batch until then. No rule can prevent that, since such an edit names a single fact.

**Left.** These cures for that part were worked through on paper, and none was built.

| Cure | Why not |
| --- | --- |
| Guardians give no receipt for an edit that names the middle of a batch | A batch's bounds are encrypted, and a run's end is no bound, since peers join runs. |
| Readers hide the settled part and the edit until the rest has settled | The edit is acknowledged, and a recovery has it. If the rest is never adopted, it would be hidden for good. |
| Readers show the rest as settled | No quorum has receipted it, so a recovery may lack what a settled view has shown. |
| Readers answer `busy` meanwhile | A batch whose rest has been discarded, or moves a value, would stop settled reads for good. For the others it trades a part of a thief's possible batch for a stall, in each read's path. |
| Complete a rest that moves a value too | Saves and discards now guard the old name, but not those made on a device of an earlier release. That [loses a value](completed-batch-deletes-value-whose-rename-was-discarded.md), while orphans lose none. |
