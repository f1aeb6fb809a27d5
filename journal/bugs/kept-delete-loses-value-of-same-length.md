# A value of the same length stood for a renamed one

**Found by** the tester of the carry-over (a model).

**How it showed.** One PIN was moved over another. With the new name's orphan discarded, the old name's delete could still be kept.

**Cause.** The guard compared only lengths.

**Fix.** It compares the contents with the batch's put, or with what a successor had set aside.

**Test.** `another_value_of_the_same_length_does_not_stand_for_a_renamed_one`, and the case of this name.

**Cost.** Both values are read. If the put can no longer be read, it is a conflict.
