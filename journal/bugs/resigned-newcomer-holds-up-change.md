# A change waited for a newcomer that had dropped its seat

**Found by** the tester of clients (a model). It broke P34.

**How it showed.** The owner queued a guardian change offline. Its newcomer ran `resign --drop` and woke first, or ran that twice. The change stayed `proposed` until its time-out.

**Cause.** The phone left once a peer showed no change that would seat it, and never looked again.

**Fix.** A phone that leaves with an unused acceptance as a guardian asks that journal's mailboxes for 60 days whether a change names it. No change can use the acceptance later.
It refuses such a change with its phone's key, as one with a stale vault does (`net/search.rs`). It disowns no seat of a roster, so a friend still tells nobody.

**Not chosen.** Staying until a later commit [had failed before](newcomer-drops-unheard.md).

**Tests.** `a_newcomer_that_has_left_before_the_change_came_still_has_it_refused` and `a_newcomer_that_has_left_asks_for_changes_only_while_its_acceptance_can_be_used`.

**Cost.** For those 60 days the phone dials those mailboxes in each wake, and sends each peer a small question. No format changes.

**Left.** The tester of the fixes of seats (a model) showed that a new acceptance ends the search. A change that names the dropped seat then still waits (`returning-newcomer-holds-up-change`).
The phone could go on refusing the seats whose keys it lacks. That was not built for lack of time: the search keeps its end in a field that a leaver needs too.
