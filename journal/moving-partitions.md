# Moving partitions, and putting them back

**Decision:** each cell's own table says which partitions it serves, and fences every read and write. There is no directory.

## The problem

Going from 8 separate relays to 16 made phones upload as much as all journals held. A service must take a new cell with no upload and no lost write, and nothing may be shared by all cells on the path of a save.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who knows where a partition is? | Each cell lists its own, and relays read all lists. | A directory in one cell. No relay could start while that cell is down, and the old cell would still need a fence. |
| How does closing wait for commits under way? | Commits share one advisory lock, which closing takes alone. | `FOR SHARE` on the partition's row, which makes each commit write to rows that all relays use. |
| How are rows copied? | Compare names and tags, and copy the difference: once while the partition is open, and again when it is closed. | Logical replication, which needs more privileges, and a slot that survives a failover. |
| Whose is the generation? | Each partition's, and it moves along. | The service's. Restoring one cell of 12 would put every journal in doubt. |

These were decided by argument. Only the chosen ones were built.

## Checks

`operator/model.rs` has two writes, a command that is killed at any step, and failovers that drop what one site alone has. No confirmed write is lost. Each of six conditions is needed: a closed cell refuses writes, closing waits for commits,
the close reaches two sites, the changes are copied, the opening reaches two sites, and the next command asks the new cell before it copies again. It models the steps, and does not run the SQL.

On the real programs, `partitions_move_under_writes_and_a_killed_move_resumes` kills 40 moves under two writers, and holds up a commit while its partition moves.

## Noticing a cell that was put back

A physical restore and a failover both begin a new timeline, so the database cannot tell them apart. A relay can: each commit writes its number in the relay's own row. If that row is behind what the relay has confirmed, the relay renews the cell before it serves it.
A database that was loaded from a dump has other object ids, and is renewed too.

Two gaps remain. A relay that has restarted remembers nothing, so if all have, only the operator's `renew` gives a new generation. And a relay that was not connected during the lost stretch may serve the cell before one that was has reached it.
