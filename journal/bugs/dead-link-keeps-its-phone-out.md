# A phone waited behind its own dead link

Found by the hostile simulator: `months` seeds 91250135 and 91250171, at 220830f.

**How it showed.** On a relay with room for two backlogs, guardians were told `busy` for most of each wake of 20 s. After 24 wakes a large save was still pending.

**Cause.** A wake that ends amid a backlog leaves a link that the relay keeps for 30 s, with its place in the gate. The next wake of the same phone found the gate full.

**Fix.** When a phone makes a new link, its older one has 5 s to show that it is alive. Otherwise it is closed, if it has anything unconfirmed.
It is not closed at once, since a copy of a phone has the same key, and the two would cut each other's transfers for ever.

**Test.** `a_phone_that_is_back_does_not_spend_its_wake_behind_its_own_dead_link`. It and both seeds fail without the fix.

**Cost.** A relay keeps one more entry in memory for each linked phone. The dead link of a phone that does not come back still keeps its place for 30 s.
