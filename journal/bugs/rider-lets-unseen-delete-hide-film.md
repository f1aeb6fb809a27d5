# A rider let a concurrent delete hide an acknowledged value

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A phone replaced 60 pending versions by a large value. Its riders settled, and that value did not. A third device's delete then hid a version that it had never held.

**Cause.** Riders were notes, and counted for every write that descended from them.

**Fix.** A rider goes in the lane of its write, and counts only for that device's own logs.

**Test.** `a_rider_hides_nothing_for_a_device_that_lacked_its_write`.

**Cost.** Each device writes its own riders.
