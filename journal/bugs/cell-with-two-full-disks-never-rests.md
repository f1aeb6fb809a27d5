# A cell with two full disks never comes to rest

Open, and shown only in the simulator. Found by a test of a recovery's wait (a model).

- **Showed:** two twins' disks are full, and the owner wakes with one small save. The hosts take a million steps within 4 s of simulated time.
- **Cause:** since [milestones](../milestones.md), a relay writes its disk's note when it has caught up. That fails on a disk that takes no write, the simulator opens the relay again in the same instant, and it catches up again.
  A real relay whose disk is full begins no tour. The simulated one knows of that only from `is_nearly_full`, which the test does not set.
- **To try:** have a simulated relay that opens on a full disk count as full, or let time pass before it opens again.
- **Test:** `known_issue_a_wait_runs_beside_two_full_disks_of_a_cell_only_if_the_owner_can_see_the_request`.
