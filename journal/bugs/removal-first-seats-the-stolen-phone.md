# Removing a phone whose addition was queued first seated it

Case removal-first-seats-the-stolen-phone, found by the tester of thefts (a model).

**How it showed.** The owner added a tablet offline, lost it to a thief, and removed it before any wake. Her phone proposed the addition, and the thief read her data and removed her phone.

**Cause.** The addition moved to the front of the queue together with the removal, so that it could not undo it.

**Fix.** The device refuses the addition, unless it is proposed in the present epoch and so may win. The removal is then refused too, as that phone is no device.

**Test.** `a_removal_withdraws_an_addition_that_is_queued_or_has_lost_its_epoch`. **Cost.** None.
