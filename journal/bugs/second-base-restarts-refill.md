# A second base made a mailbox start its refill again for ever

**Found by** `fleet hostile --kind months --service`, seed 77000115, on 9aba19a7 and an earlier build of 0.9.0.

**How it showed.** All members held the same facts, and sent a small service the journal over and over: 931 frames in 20 s, and 6,868 on the later commit. The mailbox never became current. Nothing was lost.

**Cause.** A device replaced its key with saves pending. The other device's base left those out, and the new key's base adopted them. Members name no log that a base has retired, and say only for which removal they hold one.
Amid a refill the mailbox had the first base, and not yet the second. So each member seemed to lack the adopted saves. If the mailbox had let some go, it started again. If not, they filled it, and the second base never came.

**Fix.** While a member names facts of a device whose base may be yet to come, it counts as holding the logs that it does not name and that look orphaned in the mailbox (`may_hold_another_base`).
That is the guess that a mailbox already made of a member with a later base. A member that lacks them after all has it start again, once that device's facts are there.

**Test.** `logs_that_only_the_second_of_two_bases_has_retired_pass_through_a_small_relay`. The seed passes with this change alone.

**Cost.** None for a save. On a relay that is over half full, a member that lacks a forgotten orphan gets it only once each device that it names has a fact above a base there.

**Given up.** Making the guess for every member with any new fact: one whose upload waits would get no orphan meanwhile.
Naming each base in a question would be exact, but takes a new message, and phones of 0.8.0 would still loop.

**One device's second base** looped in the same way, as a fixer (a model) showed. A backup brought the device's old saves back after its first base and a later save. Such a base is in a new log, so the guess is now made for each log and not for each device.
The test is `so_do_those_that_only_one_devices_second_base_has_retired`.
