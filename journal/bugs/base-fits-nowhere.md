# A recovery in a full journal never ended

Known bug K4, found by reading.

**How it showed.** A thief had filled the guardians with different facts. The new device got some from just one guardian, named them in its base, and that
guardian was lost. The recovery then stood still until the owner abandoned it and asked for the yeses again.

**Cause.** Past the quota, holders take what a closing names only from a guardian or a relay. Nobody but the new device had those facts.

**Fix.** A peer that answers `full` has shown what it holds. If that is enough for a base from other closings, the device signs one in a fresh log. It takes
the first base back by making its journal again without that row, as a repair does. The facts below it stay on the device, as orphans.

**Why it is safe.** No holder's rule changes. Every replica checks the new base as any other, so all that was acknowledged is below it, which the models of
R11 already check for any choice of closings. A device takes a base back only while that is its seat's only fact, nothing descends from it and no guardian is known to
have vouched for it. If a peer has it after all, it returns as a pending fact of an earlier log, just as after a lost data folder.

**Test.** `a_recovery_whose_base_fits_nowhere_ends_with_a_base_from_other_closings`, with and without a relay. It was the expected failure. The test of
abandoning now keeps the third guardian away until the second request, since the first would otherwise end.

**Cost.** One log, and one repair of the journal on the new device. A base whose closings name over 1,408 heads in all is not replaced, and `abandon` remains the way out there.

**Given up.** Letting the new device use the guardians' reserve: a thief who has one recovery's phone could fill it for the next. Keeping both bases:
every later save would descend from the first. Fetching the journal afresh: the device may be the last to hold some of it.
