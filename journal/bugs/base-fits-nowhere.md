# A recovery in a full journal never ended

Known bug K4, found by reading.

**How it showed.** A thief had filled the guardians with different facts. The new device got some from just one guardian, named them in its base, and that
guardian was lost. The recovery then stood still until the owner abandoned it and asked for the yeses again.

**Cause.** Past the quota, holders take what a closing names only from a guardian or a relay. Nobody but the new device had those facts.

**Fix.** A peer that answers `full` has shown what it holds. If that is enough for a base from other closings, the device signs one in a fresh log. It keeps
the first until so many guardians have vouched for the second alone that the rest are no quorum. It then takes the first back by making its journal again
without that row, as a repair does. The facts below it stay on the device, as orphans. The recovery is not done until the first is acknowledged or taken back,
so no save descends from a base that fits nowhere.

**Why it is safe.** No holder's rule changes. Every replica checks the new base as any other, so all that was acknowledged is below it, which the models of
R11 already check for any choice of closings. A device takes a base back only while its seat has written nothing but bases, and nothing descends from it.
A receipt names every live fact of its lane that the guardian holds, so one for the second base alone shows that its guardian lacked the first after the second
was signed. With n - t + 1 of those, no quorum had acknowledged the first by then. If a peer brings it later, it returns as a pending fact of an earlier log,
just as after a lost data folder. [A model check](../later-rules-checked.md#the-last-changes-to-r16-and-r17) covers the taking back.

**Faults of the first fix.** It took the base back at once, unless some guardian was known to have vouched for it. So a receipt from the very guardian that was
then lost left the recovery stuck (full-recovery-still-stuck, found by the tester of cancels and restores, a model). And a quorum whose receipts had not arrived
could hold a base that was taken back. Test: `a_base_that_fits_nowhere_is_replaced_though_the_lost_guardian_vouched_for_it`.

**A check that changed.** `a_base_above_facts_that_only_a_lost_guardian_could_pass_on_stops_no_second_recovery` began with such a stuck recovery, which now ends.
It keeps all but two guardians away until the second request, and asserts the same.

**Test.** `a_recovery_whose_base_fits_nowhere_ends_with_a_base_from_other_closings`, with and without a relay. It was the expected failure. The test of
abandoning now keeps the third guardian away until the second request, since the first would otherwise end.

**Cost.** One log, and one repair of the journal on the new device.

**Given up.** Taking back any base that is not known to be settled: a quorum may hold it.
Letting the new device use the guardians' reserve: a thief who has one recovery's phone could fill it for the next. Keeping both bases:
every later save would descend from the first. Fetching the journal afresh: the device may be the last to hold some of it.

## A base that came back

Found by the model check of the taking back, in its wider bounds.

**How it showed.** The first base was taken back, and the recovery ended. The one guardian that held that base then met the new device, and was lost before it met
anyone else. Every later save descended from the base again, and stayed pending.

**Fix.** A save does not name a pending base that is alone in its log, if a later log of the same seat has a settled base for that epoch. That leaves out nothing
that was acknowledged, since the settled base is above it all. Test: `a_base_that_comes_back_after_it_was_taken_back_holds_up_no_save_and_is_not_pending`.

**It also counted as pending** until the other guardians had room for what it is above, so `wait` did not end. It holds no data, so `pending_facts` now leaves it out, by the same rule.
The model had allowed that count, and now allows none.
