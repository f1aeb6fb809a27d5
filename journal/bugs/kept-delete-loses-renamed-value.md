# Keeping a rename's delete left the value under neither name

**Found by** a tester of batches (a model). The manual told apps to keep the puts first.

**How it showed.** An orphaned rename's delete was kept first, or alone. A successor's orphans did the same.

**Cause.** Orphans were kept key by key.

**Fix.** An orphan is kept with its group of [the ties](../carrying-writes-over.md). A pass saves those ties beside each orphan that it sets aside. A delete whose new name was discarded is a conflict.

**Test.** `keeping_the_old_name_of_a_film_keeps_its_new_one`, `the_parked_writes_of_a_rename_are_kept_together`, `the_delete_of_a_rename_cannot_be_kept_once_its_put_is_discarded` and `the_orphans_of_a_rename_are_kept_together`.

**Cost.** Keeping a batch is a conflict while a later orphan of one of its keys is undecided. A full journal refuses it like any batch.
