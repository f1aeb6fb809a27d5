# A value came back after its owner had replaced an orphaned copy of it

**Found by** the seeded storms in `tests/node/successors_copies/storms.rs`: seeds 61, 184, 329 and 332 of the first 560.

**How it showed.** A device was removed from a successor with a copy pending, which then showed as an orphan. The owner deleted that key. Meanwhile another device made the copy again, and the value was back.

**Cause.** A save dismisses an orphan without descending from it, and only a descendant ended a copy's twins.

**Fix.** Such a save names the originals of the orphaned copies that it dismisses. Teaching the reducer about dismissed orphans would not do, since not every device holds them.

**Cost.** Eight bytes for each such copy. After a removal, a save that dismisses anything reads its key's writes once more.

**Test.** `deleting_an_orphaned_copy_ends_its_twin`.

**Later.** A save no longer upholds the removed device's facts that it descends from. So a pending copy could be deleted, become an orphan, and be made again. A save now names the originals of all unacknowledged copies
of other seats that it replaces. It reads its key's writes for that while another seat has pending facts. The test is `a_deleted_copy_stays_so_though_it_then_becomes_an_orphan`.
