# A recovery waits for a needed guardian that can write nothing

**Found** as a lead in a tester's record of clients (a model). R12 said that a recovery does not wait for the acknowledgement of a needed guardian whose disk is full.

**How it showed.** Three guardians were left, and every write of one failed. The recovery stayed open until that disk had room, and then ended with all its data.

**Cause.** [That exception](film-that-does-not-fit-blocks-recovery.md) is for a guardian that has no room for a large value, but can still store statements. It votes, closes, gives its share, answers the new device, and says that it is full.
A guardian that can store nothing does none of that, since a statement leaves only once it would survive a power loss (R13). To the new device it is asleep.

**Not fixed.** No small rule is safe. None of these was built.

| Option | Why not |
| --- | --- |
| It signs without storing | After a restart it could vote for a rival, or vouch for a save beyond its closing. |
| The recovery goes on without it | Two guardians are no quorum, and have too few shares. |
| It says "full" on the link, unsigned | The two seldom meet, and a mailbox carries only statements. It would help only after all its other steps. |

A phone already keeps large values out of its last 4 MiB, so it takes something else on the phone to fill those. R12's sentence now says that the recovery waits. The rule is unchanged.

**Test.** `a_recovery_waits_for_a_needed_guardian_that_can_write_nothing_and_ends_once_it_can` fills the disk after 0 to 5 rounds of wakes. The recovery waits if that is before the fourth round has ended, and always ends with its data once there is room.
