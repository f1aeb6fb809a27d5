# Completing half a swap also adopted a rename whose new name had been deleted

**Found by** a tester of the fixes to values (a model), on the real programs. [A fix](old-edit-settles-refill-of-discarded-rename.md) had caused it.

**How it showed.** A removed tablet's batch had a swap and a rename. An edit by 0.9.0 settled half of the swap. The owner deleted the rename's orphaned new name while another device completed the batch, and the value had neither name.

**Cause.** One put with a value's last name had the whole rest adopted, with its other moves.

**Fix.** A rest that vacates a key is adopted only if each value that moves in it has lost its old name already. Such a delete is also [refused](delete-of-orphaned-new-name-loses-value.md) while a device may run 0.9.0.

**Tests.** `half_a_swap_is_not_completed_together_with_a_rename_whose_new_name_may_be_deleted`, and the case of this name, which now discards the orphan if the delete is refused.

**Cost.** Such a rest stays orphans until the owner keeps it, and a recovery lacks the swapped value until then. So does a ring of three values of which one put has settled.
