# A metered phone refilled both mailboxes for a newcomer that needed nothing

**Found by** the tester of refills (a model). It came with the fix that gives a newcomer its copy. **Promise.** P118.

**How it showed.** A guardian change was proposed, its newcomer copied the journal, and all five declined. 35 days later the relays were wiped. A metered guardian then uploaded all large values to both.

**Cause.** Any stored proposal with a newcomer counted as waiting for a copy, until the next commit. A no to a change is not a statement, so nobody sees it.

**Fix.** A change counts only while it lacks nothing but its guardians' word that they are ready: a quorum has approved it, no newcomer has failed, and it is not yet eligible.
That alone stalled the change among phones that stay online, since a vote had nobody compare again. So after each step of an agreement, a metered phone compares again with the mailboxes that it has left unfilled.

**Test.** `metered_phones_refill_a_mailbox_only_once_a_change_waits_for_its_newcomer`.

**Cost.** If all mailboxes are wiped and all members are metered, a newcomer's copy starts only after the yeses.
