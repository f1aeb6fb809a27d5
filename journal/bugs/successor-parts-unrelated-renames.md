# A successor parted renames that had only travelled together

- **Found by:** the tester of phones (a model), on the real programs.
- **Showed:** a tablet renamed 140 notes one by one, and the founder then ran `succeed` again. Every note had both names until the pass's list was acknowledged.
- **Cause:** a pass took a stored run for one batch, but a peer joins neighbouring runs. So the renames formed one group of over 256 keys, which was copied key by key.
- **Fix:** [each mark says how many writes of its batch are left](../batches-that-stay-whole.md#the-latest-batch-goes-first), and a pass goes by that (9aaeba79). [The ties](../carrying-writes-over.md) have since replaced its groups.
- **Test:** `batches_that_have_travelled_in_one_run_are_not_tied_by_that`, and the case of this name.
- **Cost:** not measured by itself. 0.9.0 [ignores the marks](../changed-checks/large-groups-and-weighed-backups.md#the-new-marks-and-090).
