# What a killed command left misled the next

The tester of the operator's tools (a model) found the first row, and saw the last once. We found the others by going through each command's steps.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A move was killed, and `init` ran before it was repeated. The partition's journals were then out of date. | `init` had its own way to tidy up, and removed the rows that were arriving. The move took that for a wiped cell. | `init` calls `finish_moves`, as the other commands do. Its own way is deleted. |
| A move was killed, and its new cell was put back and renewed. The repeated move brought the old generation back, though that cell may have lost confirmed uploads. | The move asked only whether the new cell had a row for the partition. | An arriving row has generation 0. With any other, the partition gets a new one. |
| An `init` that first required passes was killed between two cells. Journals that then moved to the first were never noted as needing none. | Each cell notes its journals once. | The move notes them. |
| A killed `backup` left a hidden file of up to the service's size. | Only a destructor deleted it. | On Linux the file has no name until it is whole. |

`init` also tells relays of new partitions in the transaction that makes them. A kill in between would have left them unserved, while `status` said that all were served.

**Tests.** `tests/service/store/killed.rs`. A trigger holds the command at the chosen statement, so no test depends on timing. The four tests of these rows fail with the program of 0.8.0.

**Cost.** None for a save. A move takes up to two more queries for each partition.

**Left.** On macOS, and on a file system without `O_TMPFILE`, a killed backup still leaves its hidden file.
