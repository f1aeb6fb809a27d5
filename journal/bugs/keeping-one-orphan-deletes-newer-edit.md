# Keeping one orphan deleted a newer value of another key

**Found by** the tester of the carry-over (a model).

**How it showed.** A removed tablet had renamed a draft, and the owner then saved a newer draft. Keeping the new name deleted it.

**Cause.** Each repeated word is a fresh write, which ends all that its key has.

**Fix.** It is a conflict if a key that is not chosen has a value which its orphan does not end, or another device's orphan.

**Test.** `keeping_a_rename_ends_no_newer_value_of_the_old_name_unasked`, and the case of this name.

**Cost.** That key must be chosen too, or be decided first. A successor needed [a fix of its own](keeping-ends-concurrent-edit-in-successor.md).
