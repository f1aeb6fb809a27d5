# Two tests kept a later orphan unasked

That orphan may be a thief's. Each test now demands a conflict there, keeps the later orphan, and then demands the same values as before.

- `keeping_the_old_name_of_a_film_keeps_its_new_one`, for the swap.
- `the_orphans_of_a_rename_are_kept_together`, for the new name if the old one has a later note.

**A second reading** of the diff, by a model that did not write it, found both as strict: each adds the conflict, and its demands on the values are unchanged.
