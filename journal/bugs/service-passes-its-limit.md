# A service's relays together passed `total_bytes_max`

**Found by** the hostile seeds of 0.8.0, and listed as a known issue.

**How it showed.** Two relays each took an upload into the same free room.

**Cause.** Each judged by the size that it had last read, and nothing checked that at the commit.

**Fix.** A swap that takes room says how full the store may be for it to fit still. The cell checks that as it commits. If the swap loses, the relay handles the upload again, and refuses it once it has read the new size.
The bound is never below what the relay knew the store to hold, so a swap loses only to others' growth.

**Tests.** `uploads_to_two_relays_at_once_keep_to_a_services_limit`, and `a_swap_that_takes_room_loses_once_another_relay_has_taken_that` on PostgreSQL.

**Cost.** Nothing while each cell has over 8 GiB of its share left. Below that, commits that take room sum one small table and take turns, though not for their wait for the standbys. A lost swap can wait a second.

## Several cells

A cell cannot see the others, so several could each take the same room.

| Option | Verdict |
| --- | --- |
| A fixed share for each cell | Not built. It refuses uploads while other cells have room. |
| Leases from one row, or one lock | Not built. All cells would depend on one, or on a relay that is paused. |
| **Reserve in the own cell, then read the others** | Of two commits, at least one sees the other (`service/room.rs`). |

Both might see each other, again and again. So a commit reserves only if a first read leaves it room, and the one in the earlier cell waits up to 80 ms for the other to lose.

**Tests.** `uploads_to_two_cells_at_once_keep_to_a_services_limit`, `of_two_commits_that_race_in_two_cells_at_most_one_takes_the_last_room`.

**Cost.** Only with several cells and under 8 GiB left for each: a commit that takes room needs one more commit and two reads. A cell that hangs holds those commits up until the relay has given that cell up, which takes some seconds.
A killed relay's reservation keeps its room for 30 s.

**What stays.** A relay that cannot reach a cell which others still fill can take half of the room that it knows of. It sees the same if that cell is down for all, which must not stop the other cells:
`known_issue_a_relay_keeps_to_a_services_limit_though_it_cannot_reach_a_cell_that_others_fill`.
