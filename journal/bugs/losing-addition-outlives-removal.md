# Another device's addition outlived the removal of its phone

**Found by** the tester of people (a model). It broke P32 and P33.

**How it showed.** The laptop added a tablet amid a rotation. The tablet was stolen, and Ann removed it on her phone. The rotation won, and the removal was refused, since no such device existed. The laptop then proposed the addition again, and the thief read later saves.

**Cause.** A removal waits only for an addition in the present poll. One that has lost is in no poll until its device wakes.

**Fix.** A device whose removal finds no such device names that phone in a letter, with the length of its chain. A device that has been adding the phone since an earlier epoch queues the removal itself.
That refuses the addition, or follows it if it is out again already. An addition that is asked for later goes ahead.

**Not chosen.** A removal that stays open would never end if the addition is cancelled, and would let the thief have the keys first.

**Tests.** `another_devices_addition_that_has_lost_an_epoch_does_not_outlive_the_removal`, and the case of this name.

**Cost.** One small statement for each such removal, and a further refused operation in the adder's list.

This fix [left three ways open](finished-addition-outlives-removal.md), and [removed too much](later-addition-taken-for-unwanted.md). Those pages have the present rule.
