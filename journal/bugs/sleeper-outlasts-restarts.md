# A guardian that slept through 65 restarts made a sound mailbox count as lost

Found by the tester of the operator's tools (a model).

**How it showed.** Every member's `sync` failed from that guardian's wake until a quorum had woken.

**Cause.** Since [the fix of K51](restored-mailbox-made-up-versions.md), each run with a write takes one of the 64 generations that a mailbox remembers.

**Fix.** A lone relay first forgets those that are no phone's last.

**Test.** `restarts_cost_a_phone_that_has_slept_through_them_no_refill`, now with 100 restarts.

**Cost.** Four more bytes for each member.

**Left.** A service keeps no such note. A phone that sleeps through 65 starts of its cell's primary still costs one needless refill.
