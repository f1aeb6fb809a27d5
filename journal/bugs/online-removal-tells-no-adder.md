# A removal on a phone that was online told no other device

**Found by** the tester of the clients' record (a model). It broke P33 and P63.

**How it showed.** The laptop slept on an addition that had lost its epoch. The tablet was stolen, and Ann's `devices remove` under `serve` failed at once. The laptop then seated the tablet.

**Cause.** A phone that had fetched refused such a removal without queueing it, and only a queued one [sends the letter](losing-addition-outlives-removal.md).

**Fix.** It is always queued.

**Test.** `a_removal_on_a_phone_that_is_online_stops_an_addition_that_has_lost_an_epoch`.

**Cost.** On a phone that is online too, removing an unknown phone's id now gives a refused operation and no error.
