# Rot in one relay showed only when another was replaced

**Found by** the tester of other systems' public reports (a model), on the real programs.

**How it showed.** Bits flipped in one relay's log, and the cell stayed whole. Once a second relay was replaced, 3 of 10 journals failed every wake until their guardians had woken.

**Cause.** Twins compare only their indexes. The rot was first read when the new disk pulled it, and mending then lacked its two sure twins.

**Fix.** While the cell is whole, each relay reads all its pieces in turn, and has its twins refill a mailbox with a bad one. It notes the damage on disk before it drops anything, and logs it.

**Given up.** Taking a read error for rot at once. One that passes, on all three relays, would have them drop their only copies. It goes the way of any bad sector.

**Tests.** `a_scrub_finds_rot_that_nothing_reads_and_drops_nothing`, and the case of this name.

**Cost.** Each relay of a whole cell reads 4 MiB a second, or what it takes to get through in two weeks, for at most 50 ms. It reads through the system's cache, so rot beneath a cached page shows only once that page has gone.
