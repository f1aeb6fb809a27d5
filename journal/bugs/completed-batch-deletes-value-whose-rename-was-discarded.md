# Completing a batch deleted a value whose new name had been discarded

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** A removed tablet's batch saved an index and renamed a value. The owner discarded the new name, and a laptop of 0.9.0 edited the index. The value then had neither name, also in a recovery.

**Cause.** [The completion](earlier-devices-edit-settles-part-of-a-batch.md) adopted the delete, though the put had been dismissed.

**Fix.** A batch is completed only while all its rest are orphans, and none of those vacates its key. The first check alone would miss a discard on a device that is offline.
The exception is a batch whose settled part has vacated a key already, such as half a swap. There a value has no name without the rest.

**Tests.** `a_value_keeps_its_name_if_an_edit_settles_a_part_of_its_rename_and_the_new_name_is_discarded` and `a_removed_devices_swap_is_completed_if_an_edit_has_settled_its_first_half`.

**Cost.** The rest of a batch with a delete stays orphans, for the owner to keep.

**Left.** By reading: a discard on an offline device can still meet the completion of such a swap, or of one that 1f96463d wrote, whose puts do not say that they vacate.
