# Two expected failures that show less than they did

Each bug was cured in part. The old steps must now keep the data, and the expected failure has the steps that are left.

| Was | Must pass now | Still fails |
| --- | --- | --- |
| A standby's old disk votes | `a_standbys_old_disk_and_a_copy_that_was_away_wait_for_the_third`, which waits for Patroni's next report | The same test as before, with the primary's Patroni stopped before the write. Otherwise its outcome would depend on whether a report fell in between. |
| A block-level copy deletes an object that the original wrote after the copy | `a_block_level_copy_and_its_original_spare_each_others_objects_until_one_is_given_the_bucket` | The copy deletes an object from before, while the original has written none since. |
