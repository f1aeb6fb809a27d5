# A lost data folder keeps a replaced copy first

**Found by** the tester of successors (a model). 0.8.0 passes, since it ended a copy for any pending write, [even a thief's](stale-device-ends-copy-for-an-orphan.md).

**Promise.** R20, P17. A twin of half-full-successor-answers-replaced-value.

**How it showed.** An unjoined tablet replaces pin=old with a large value. `succeed` takes old back. A metered wake uploads only the set-aside value, and the folder is lost. Two more runs of `succeed` and `abandon --former` exit with 0. The key has two values, and old is first.

**Cause.** The end of a copy follows the save that sets its value aside. It can do so only in the device's present side stream, since elsewhere it might replace other values. So the copy stayed.

**Fix.** The end need not follow a save that is settled, while that value is still in doubt.

**Test.** `a_device_takes_back_a_copy_whose_value_it_had_set_aside_with_a_lost_data_folder`.

**Open.** If the owner discards that orphan while its copy still shows, the copy stays. She may have taken the orphan for a duplicate, so ending the copy could lose the value. A second one in doubt would be a twin of the discarded one, and so be ended with it.
Its test is `known_issue_a_device_takes_back_a_copy_whose_orphan_the_owner_has_discarded`.

**Since 0.10.0.** No copy is taken back, since [only firm writes are copied](../firm-writes.md).
