# Six known issues of a home, looked at again

All were **found by** reading 0.8.0's manual. None has gone away.

| Issue | What we found | What changed |
| --- | --- | --- |
| A `put` that fails may have saved. | A sync that fails may have reached the disk, and a process can die before its answer. Undoing the save takes another write to the disk that has just failed. So no answer can be sure. | The command now says so, in just those cases. Its exit code stays 1, which scripts already take as unknown. |
| A copied draft fails each `sync`. | The answer is true. Its original may have founded the identity and saved more, and a relay's denial looks the same after a wipe. | The error names the way out. |
| A copy on a reused inode passes, where the system tells no birth time or generation. | Nothing on such a disk differs from the original. Stopping all such seats would stop honest phones, and could leave an identity without a quorum. | Nothing. |
| A moved phone's old backup costs the new phone its seats. | On the real programs, a guardian that had moved still gave receipts and helped a recovery. But its ward was told that it needs a new seat. The copy cannot know of the move, and must report its seats (R15). For the new phone to overrule that, it needs a key that the backup lacks, so a move would need a commit in each journal. That was not built. | It has a case: `old-backup-costs-moved-phone-its-seats`. |
| Without `vault_key`, a backup of the vault holds its keys in the clear. | The manual promises otherwise only with a key, and the bindings refuse to go without one on Android and iOS. Elsewhere the library has no place for a key that a backup would not take along. | Nothing. |
| `export-stale` fails on a full disk, if 0.7.0 left thousands of writes parked. | Nothing is lost, and it works once there is room. A second way to list parked writes, without a map, was not built. | Nothing. |

`tools/cases/disks/errors-name-what-is-unknown.sh` checks the two messages.
