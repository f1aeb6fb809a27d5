# A nearly full relay asked nobody for a lost object

**Found by** the tester of the clients' record (a model).

**How it showed.** Another person's notes held a relay past 7/8, and its bucket lost an acknowledged photo. A recovery never ended, though the photo would have fitted.

**Cause.** `Refill::ask` returned at once if the relay was cramped.

**Fix.** It asks for as many objects as it has room for, and for one as long as a run fits.

**Cost.** A member can upload part of one object in vain in each turn.

**Test.** `a_relay_that_is_nearly_full_has_a_lost_object_refilled`.
