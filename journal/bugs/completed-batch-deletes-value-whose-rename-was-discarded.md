# Completing a batch deleted a value whose new name had been discarded

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** A removed tablet's batch saved an index and renamed a value. The owner discarded the new name, and a laptop of 0.9.0 edited the index. The value then had neither name, also in a recovery.

**Cause.** [The completion](earlier-devices-edit-settles-part-of-a-batch.md) adopted the delete, though the put had been dismissed.

**Fix.** A batch is completed only while all its rest are orphans, and none of those vacates its key. The first check alone would miss a discard on a device that is offline.
A batch whose settled part had vacated a key, such as half a swap, was at first completed all the same. A further tester lost a value through that (`offline-discard-races-completed-batch`), so the exception is gone.

**Tests.** `a_value_keeps_its_name_if_an_edit_settles_a_part_of_its_rename_and_the_new_name_is_discarded` and `a_value_keeps_its_name_though_the_part_before_its_discarded_rename_has_a_swap`.

**Cost.** The rest of a batch that deletes or moves a value stays orphans, for the owner to keep, as at 1f96463d.

**Later.** [The discard itself](old-edit-settles-refill-of-discarded-rename.md) now keeps the value, also for a swap that 1f96463d wrote, and half a swap is completed again.
