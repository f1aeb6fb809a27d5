# A value that an acknowledged batch had deleted came back

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** Two devices renamed one key, and one rename was acknowledged. After a later save the settled view showed the old value again.

**Cause.** A read heeded only the current writes, and passed over each that spared the value for any batch.

**Fix.** By [the one rule](../one-rule-for-values.md) any write of the view ends a value, and a write spares nothing that an ancestor has ended.

**Test.** `a_renamed_value_stays_gone_though_a_second_rename_of_it_is_pending`.

**Cost.** None.
