# Twelve proposals split three guardians for good

Suspected by a reader of 0.8.0 (a model), and shown by its fixer (a model) on real nodes in memory.

**How it showed.** Three devices each proposed four rotations. Each of the three live guardians met two devices first, so every proposal had two approvals. The epoch never ended, and a removal stayed queued.

**Cause.** A guardian approved only the first 8 proposals of an epoch by itself, and there can be 32.

**Fix.** After 8, it still approves the most approved rotation, change of devices or cancel. Ties go by hash. Guardians that hold the same votes pick the same one. Each such approval makes a new highest count
in that guardian's view, so it gives at most t of them, and 8 + 7 fit in a vote. R6 allows any of these approvals, so safety is unchanged.

**Given up.** A longer list, which replicas of 0.8.0 would refuse. Withdrawing approvals, on which another guardian's accept may rest.

**Test.** `twelve_proposals_that_split_the_last_three_guardians_block_no_removal`, and [a model](../approvals-and-waits-checked.md). **Cost.** None for a save.
