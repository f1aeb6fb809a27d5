# A move fills the new cell's disks, and never ends

**Found by** the tester of the operator's tools (a model).

**How it showed.** Other files took two thirds of the disks. The copy went through the headroom, the command waited for good, and the cell's own journals heard that the disk was full.

**Cause.** A copy asked only `total_bytes_max`. A full disk stopped its tours, and did not say so.

**Fix.** A copy asks the [same rule](../room-of-a-cell.md) as an upload, and a full disk gives it up. A disk that is short also cleans the segments that are mostly dead, where it had waited until it was quite full.

**Tests.** `a_new_relay_whose_disk_is_full_gives_up_the_copy`, `a_disk_that_is_short_gets_back_even_a_little_room`, and the case `move-fills-disks-and-never-ends`.

**Cost.** A disk that is full for a moment before the handover withdraws the move.
