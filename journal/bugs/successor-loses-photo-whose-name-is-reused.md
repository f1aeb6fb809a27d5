# A successor lost a renamed photo whose old name was used again

**Found by** the tester of clients (a model), on the real programs.

**How it showed.** A joiner brought a rename and a note under the old name, and then edited the note. The edit was acknowledged before the new name, and a recovery had no photo. One `apply` of two puts did the same without any successor.

**Cause.** A save left a value only to a batch's delete. A pass copies each key's last value, so here a put had taken the delete's place.

**Fix.** Such a put says that it vacates its key, and is heeded as a delete is. So does a put of `apply` whose key's value is saved by another put of that batch. A save leaves a copy to a write that ends it by name, too.

**Test.** `an_edit_leaves_the_film_to_a_copied_rename_whose_old_name_was_used_again` and `a_batch_that_moves_a_film_and_uses_its_old_name_leaves_it_one`.

**Cost.** 7 bytes in such a put. A batch of several puts reads each key once more. A phone of 1f96463d passes over the note, and edits as before.
