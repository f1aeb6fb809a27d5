# On a full disk, a guardian could no longer drop a journal

**Case:** `tools/cases/disks/holes-defeat-the-stores-reserve.sh`. **Found by** the tester of 0.9.0's fixes for phones (a model). No release had it.

**How it showed.** Other apps filled a guardian's disk. `resign --drop`, and the erasure of a deleted identity, then failed as full.

**Cause.** [Keeping the two sides apart](../second-copies.md) skips blocks at the file's end, which left holes. Those were later handed out as free blocks, ahead of the reserve, and had no room.

**Fix.** A write past the file's end first fills the gap with zeros.

**Test.** `keeping_the_sides_apart_leaves_no_hole_in_the_file`. The earlier test of the reserve missed it, since it went by the file's length.

**Cost.** A few blocks of zeros each time that the file grows.
