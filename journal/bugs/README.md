# What the fixes since 1f96463d cost

Each file here has one bug, with its own cost. These are the largest.

## Speed

`kinfold fleet bench --cells 1`, release builds, three runs each in turns on 32 idle cores. The fixes were measured only together, and up to 273799b3.

| | 1f96463d | 273799b3 |
| --- | --- | --- |
| Acknowledged facts for each CPU second | 118.7, 130.4, 131.2 | 123.4, 136.3, 130.2 |
| Saves on time, % | 96.4, 96.5, 97.9 | 97.0, 96.6, 97.0 |
| The relays' CPU seconds | 56.3, 52.2, 50.0 | 55.4, 49.7, 52.6 |
| The largest process, MiB | 202, 198, 202 | 196, 204, 198 |

No difference shows. That load is far below a cell's ceiling, which was not measured. These would show there first:

- A relay writes a few bytes after each sync, and syncs once more each second.
- A relay of a cell reads 4 MiB a second to find rot.
- Every frame counts against one budget.

## Availability and room

| Fix | Cost |
| --- | --- |
| No import makes a mailbox current. | Each journal's wakes fail until a quorum of its guardians has woken. Saves go through. |
| [A share and a proof](../a-share-and-a-proof.md) | One identity can take 37 GiB of a relay, where it took 3.25. Past one share, a recovery needs an upgraded relay with room for a whole fork. |
| [One rule for values](../one-rule-for-values.md) | A metered device that holds half of a batch answers `busy`. Another device's save is refused past 64 pending renames of its key. |
| [Carrying writes over](../carrying-writes-over.md) | Keeping an orphan can need a decision on others first. |
| Twins notice two machines with one key. | After a crash that closed no connection, a relay waits up to 7 s for its twins. |
| A refused `put_many` saves nothing. | It reopens the phone, which ends its links and uploads. |

## Formats

A depot has version 4, and a new file, `synced`. Relays greet each other with a [revision](../revisions-between-relays.md). Phones and relays have new hints and a new letter, which earlier releases skip.
