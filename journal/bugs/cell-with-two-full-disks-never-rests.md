# A cell with two full disks never comes to rest

Open, and not traced. Found by a test of a recovery's wait (a model).

- **Showed:** two twins' disks are full, and the owner wakes with one small save. The hosts take a million steps within 4 s of simulated time.
- **Cause:** unknown. The test passed on top of 2be65024, and failed on top of 8299b513. The changes to full cells lie between.
- **Test:** `known_issue_a_wait_runs_beside_two_full_disks_of_a_cell_only_if_the_owner_can_see_the_request`.
