# A salvage on a full disk fails the relay again and again

Found by the tester of cells (a model). It came with [keeping what is signed](../keeping-what-is-signed.md).

- **Showed:** another file fills a relay's disk, and one bit rots in a mailbox of 1 MB or more. The relay reopens its disk for as long as that is full, and other people's wakes through it fail.
- **Cause:** it learns that its disk is full only from a write. So it salvaged the mailbox, and then wrote all its facts anew with no look at the room. Each opening tried that again.
- **Fix:** a relay of a cell asks its disk before a salvage, and before each step that takes facts back. With under 5 MiB free, it drops the mailbox as on a full disk. What is salvaged already waits in its tail, until the mailbox next stores a fact.
  The reserve is no guide, since it can be smaller than one step.
- **Tests:** `what_was_salvaged_waits_while_there_is_no_room_to_write_it_anew`, and the case `salvage-on-full-disk-reopens-for-ever`.
- **Cost:** one `statvfs` for each step. The known loss on two full disks now begins at 5 MiB free.
