# After a kill, one flipped bit took 300 saves

**Case:** `tools/cases/disks/kill-leaves-root-without-copy.sh`. **Found by** the tester of vaults (a model).

**How it showed.** A save was killed just after its checkpoint. Several clean openings later a bit flipped in the root page, and all pending saves in the tree were gone.

**Cause.** The root's copy was written after the checkpoint, and nothing made up for a write that was missed. A power cut or a full disk did the same.

**Fix.** The copy is a page of the checkpoint. The second header and the log's second file had the same flaw. [second-copies.md](../second-copies.md) has those, the options and the cost.

**Test.** `no_block_costs_a_save_after_a_kill_a_power_cut_or_a_full_disk_at_any_call`.
