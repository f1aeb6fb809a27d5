# Two expected failures of successors now pass

- `known_issue_a_batch_is_copied_whole_though_one_of_its_keys_has_two_values` has lost its prefix, and is otherwise the same.
- `known_issue_an_orphan_tells_that_a_deleted_note_had_replaced_a_film` too. It asked for any orphan. It now asks for just one delete, and that keeping it ends the film.

**A second reading,** by the diff and by a model that did not write the change: the first is as strict, and the second stricter. A new expected failure shows that a chain of hundreds of renames is still parted.
