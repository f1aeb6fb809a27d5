# Keeping a rename kept a thief's later batch

**Found by** the tester of the carry-over (a model).

**How it showed.** The owner renamed a draft, and a thief then wrote the freed name in a batch that also deleted her will. Keeping the new name alone saved all of it.

**Cause.** What needs each other is one group, and an orphan's own group was kept unasked. So the thief decided what it held.

**Fix.** Unasked, `keep` repeats only the writes of a chosen orphan's own batch, and of earlier batches that have moved a value which it ends. A successor's ties name no batch. There both orphans must name each other, and a put under a freed name must be chosen.

**Test.** `keeping_a_rename_keeps_no_later_write_of_the_freed_name_unasked`, `the_orphans_of_a_rename_are_kept_together`, and the case of this name.

**Cost.** More conflicts. If two orphans must each be chosen, `orphans --keep` takes both, but an app has only `keep_orphan`: it must discard one and save that value again.
