# Rows with new tables, and the folder for earlier releases

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `they_count_what_their_rows_take`, and the two tests of a store's own journal | They know that row by its new key. | It was outside the count before too, under `Totals`. |
| `forget_handovers` in the stories | It deletes three rows in place of one range. | They are the same rows. |
| `only_node_connects_the_parts_of_a_phone` | `upgrade/` may name `Owner` and `Mending`, and `home/` may no longer import `upgrade`. | The first is looser, because their methods for earlier releases have moved there. Neither may import `upgrade`, as before. |
| `NotCopied` in `tests/formats` | It passes the vault's log on. | The fixtures now have entries in it, as real homes do. |
