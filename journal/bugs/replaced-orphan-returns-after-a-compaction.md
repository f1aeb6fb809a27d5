# A replaced value came back as an orphan after a compaction

- **Found by:** the hostile simulator: `--cells --kind months --seeds 35000071`, at 6ebbfb12. Later commits draw another story.
- **State:** fixed for that seed's history. A second history is among the known issues.
- **Shows:** a device saves a large value, which stays on it, and replaces that with notes. Another device deletes the key. The first is removed, and its large value reaches a guardian as an orphan.
  After a compaction a new phone shows that value, as an orphan. No settled read is wrong, and nothing is lost.
- **Cause:** only the first device's notes ended the value. A compaction keeps no write for the sake of an orphan, so it dropped them.
  The delete descended from an acknowledged note, and by R5 should have repeated its list. But it looked only at each branch's newest write, which was a later, pending note.
- **Fix:** a write repeats the list of the key's last *ancestor* in each branch. That ends nothing new in any view, since each view that has the write has that ancestor.
- **Test:** `a_delete_repeats_the_list_of_a_settled_write_that_a_pending_one_follows`.
- **Cost:** one more look into the index for a branch whose newest write is no ancestor, and the hashes that it finds.

## Left open

If all those notes were still pending for the deleting device, it [may repeat none of their lists](edit-of-pending-edit-leaves-first-value.md), and the orphan still comes back. Discard it.
A put in the delete's place hid it in both histories, probably by its hint. The test is `known_issue_an_orphan_stays_replaced_though_a_compaction_drops_the_only_write_that_ends_it`.

None of these was built:

| Cure | Why not |
| --- | --- |
| Keep a write that alone ends a held orphan (`needs_hiding`) | An orphan never goes, so that replaced note would stay for good. The orphan may also arrive after the compaction. |
| Let a delete give hints | [The model refutes it](../one-rule-for-values.md#wrong-guesses). |
| Before it plans a compaction, a device dismisses such an orphan with a write of its own | The likeliest. That write must end nothing else, as those of `upgrade/old_discards.rs` do. |
