# A ward's small saves failed all of a guardian's calls

**Found by** a tester of [the fix for films](friends-film-takes-phone-down.md) (a model).

**How it showed.** Ann had 20 MB free and stayed online. Her ward imported 1,000 files of 30 KB. Her own reads and saves then failed.

**Cause.** Only chunks had to leave room on the disk. The phone took small facts until a write failed, which drops the node, and each new node fetched them again.

**Fix.** One function gives the floor for each lane. Other people's small facts leave 1.5 MiB, and are answered `full`, so their owner is told. The phone asks again once it has room.
There is no such floor for its own journal, or for one whose facts an agreement or a repair waits for.

**Tests.** `a_wards_notes_leave_a_guardians_disk_room_for_its_own_calls`, and the case in tools/cases/disks/.

**Cost.** A guardian with under 1.5 MiB free acknowledges no new saves.
