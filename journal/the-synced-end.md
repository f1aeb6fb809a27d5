# A depot notes how far its log is synced

**Decision:** after each sync, a relay writes the synced position to the file `synced`, with the holes that crashes have left before it. A start takes what is not whole before that position for a loss, and writes afresh what is whole after it.

## The problem

A start sees bytes that are no record, and bytes that are one. It needs to know two things that the bytes do not show.

- Was the broken part confirmed? A kill leaves holes: small records wait in memory while a large one is written behind their place. In the test, 40 of 40 crashes left one.
- Is the whole part on disk? On ext4 over a full thin pool, 40,000 bytes could be read after their sync had failed, and 3,192 of them were on disk.

## Options

| Option | Verdict |
| --- | --- |
| Count every skipped byte as a loss | A kill of all three relays under load would make three new disks, and so fail every wake until its guardians had woken. |
| Count a sound header that does not fit its bin | It misses damage to a mailbox's last record, and a kill causes it too. |
| A mark in the log after each sync | It goes with the log's end, so a file that is cut or deleted stays unnoticed. |
| **A file beside the log** | Chosen. It is written after the sync, so it never says too much. The log's format stays, and earlier releases ignore the file. |
| Drop the cached pages before a replay, with `posix_fadvise` | Built first, and it broke the case in 5 of 5 runs. Reading the blocks of the failed sync from the disk gave `EIO`, also after the pool had room again, so the relay stayed out while it waited to call that a bad sector. |
| Write afresh all that is replayed | Safe, but 64 MiB at each start, and gigabytes on a large relay. It is done once, for a folder with no such file. |
| Go on if writing afresh finds no room | The test that fails each call in turn lost seven synced commits that way. |

## What it does not do

The file is synced once a second. After a power loss, damage to the last second's records therefore passes for a torn write. With no sound file, only damage behind a sound header counts.

The hostile simulator cannot show these faults, since its relays have no files. `tests/disk/faulty.rs` runs the real depot on a disk that fails each call in turn, and keeps the pages of a failed sync.
