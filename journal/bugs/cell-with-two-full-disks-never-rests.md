# A cell with two full disks never comes to rest

Shown only in the simulator. Found by a test of a recovery's wait (a model).

- **Showed:** two twins' disks are full, and the owner wakes with one small save. The hosts take a million steps within 4 s of simulated time.
- **Cause:** since [milestones](../milestones.md), a relay writes its disk's note when it has caught up. That failed on a disk that takes no write, so the relay was opened again, and caught up again.
  A relay that knows its disk to be full passes no milestone, but this one learns of it only from the write.
- **Fix:** if a note finds no room and only its milestones are new, the relay goes back to the saved ones and carries on. No twin has heard of the new ones. A note that tells of damage or of a move must still be written.
- **Test:** `a_wait_runs_beside_two_full_disks_of_a_cell_only_if_the_owner_can_see_the_request`.
- **Cost:** such a disk passes no milestone, like one that is known to be full.
