# A relay's old generation could hide a restore

Found by reading, and then shown on the simulated service. It was not reproduced on PostgreSQL.

A mailbox compared the generation that it had stored with the one in its relay's table of partitions. News from any cell rebuilt that table from the last claims of all cells, and a slow
read could overwrite it too. Either could put an earlier generation back between the read of a restored head and its use. That mailbox then passed for current.

A mailbox now goes by the generation that was read together with its head. Ordering the generations would not do, since they begin with a wall clock.
The test is `nor_is_it_on_a_relay_that_has_yet_to_hear_of_the_restore`.
