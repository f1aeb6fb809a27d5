# A service's relays together passed `total_bytes_max`

**Found by** the hostile seeds of 0.8.0, and listed as a known issue.

**How it showed.** Two relays each took an upload into the same free room.

**Cause.** Each judged by the size that it had last read, and nothing checked that at the commit.

**Fix.** A swap that takes room says how full the store may be for it to fit still. The cell checks that as it commits. If the swap loses, the relay handles the upload again, and refuses it once it has read the new size.
The bound is never below what the relay knew the store to hold, so a swap loses only to others' growth.

**Tests.** `uploads_to_two_relays_at_once_keep_to_a_services_limit`, and `a_swap_that_takes_room_loses_once_another_relay_has_taken_that` on PostgreSQL.

**Cost.** Nothing while each cell has over 8 GiB of its share left. Below that, commits that take room sum one small table and take turns, though not for their wait for the standbys. A lost swap can wait a second.

**What stays.** A cell cannot see the others, so several can each take the same room: `known_issue_uploads_to_two_cells_at_once_keep_to_a_services_limit`.
A fixed share for each cell would refuse uploads until a new cell is balanced. Leases from one row would make all cells depend on one.
