# A change waited for a newcomer that had dropped its seat

**Found by** the tester of clients (a model). It broke P34.

**How it showed.** The owner queued a guardian change offline. Its newcomer ran `resign --drop` and woke first, or ran that twice. The change stayed `proposed` until its time-out.

**Cause.** The phone left once a peer showed no change that would seat it, and never looked again.

**Fix.** A phone that leaves with an unused acceptance as a guardian asks that journal's mailboxes for 60 days whether a change names it. No change can use the acceptance later.
It refuses such a change with its phone's key, as one with a stale vault does (`net/search.rs`). It disowns no seat of a roster, so a friend still tells nobody.

**Not chosen.** Staying until a later commit [had failed before](newcomer-drops-unheard.md).

**Tests.** `a_newcomer_that_has_left_before_the_change_came_still_has_it_refused` and `a_newcomer_that_has_left_asks_for_changes_only_while_its_acceptance_can_be_used`.

**Cost.** For those 60 days the phone dials those mailboxes in each wake, and sends each peer a small question. No format changes.

**A second form.** The tester of the fixes of seats (a model) showed that a new acceptance ends the search. A change that named the dropped seat then still waited (`returning-newcomer-holds-up-change`).
The first idea was to keep the search going, which needs a field in the vault. But a phone that has accepted again follows the journal anyway, and sees the proposal.
So it now refuses any proposed seat of its own whose key it lacks. The test is `so_does_one_that_has_accepted_a_new_invitation_since`.
