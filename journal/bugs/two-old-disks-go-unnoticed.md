# A cell did not notice two old disks, though its third relay knew later ones

- **Found by:** the model that built the write-offs of partitions, as a limit of them.
- **Showed:** A and B confirmed a save while C was away, and both came back from an earlier block-level snapshot. All three became sure, and said "caught up" without the save.
- **Cause:** a relay that has caught up with both twins is sure, which allows for one old disk only. Nothing recorded how far a twin's disk had come.
- **Fix:** [milestones](../milestones.md). Both disks count as new, so guardians must fill each mailbox.
- **Test:** `a_twin_that_was_away_notices_two_disks_from_before_it_left`.
- **Left:** snapshots from after C had left, which no relay can tell.
