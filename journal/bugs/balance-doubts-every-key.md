# Moving a partition stops its people's sign-ins

Found by the tester of the operator's tools (a model).

This is open.

**How it showed.** After `service balance` between healthy cells, `keys` exits with 5 until a quorum of guardians has synced.

**Cause.** Guardians' words hold for one run of a store, and `Postgres::run` is that of the cell that serves the journal.

**Considered, and not built.** A partition could have an offset to its cell's run, which a clean move sets so that its own run stays the same.
The old cell's run would then have to be read with the last rows, after a look for a silence, and again by a killed move that resumes. A mistake there would call a removed device's key current,
whereas this bug only doubts a good one, as each failover does.

**Test.** `known_issue_a_partition_that_moves_keeps_its_guardians_words`.

**A lead, from reading only.** If a partition moves away, loses its later rows there unnoticed, and moves back within one run of its first cell, its old words count again.
