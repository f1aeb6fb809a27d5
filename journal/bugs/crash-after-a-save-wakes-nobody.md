# A relay that crashed just after storing a save or a vote woke nobody for it

**Found by** a fixer (a model), with [the same bug for questions](killed-relay-never-pushes-question.md).

**How it showed.** After a crash within about 100 ms of the commit, no silent push came until the journal's next news.

**Cause.** Only questions had a mark in the mailbox. The other notes were only in memory until the next plan.

**Fix.** The mailbox commits the phones that are to be woken along with the news. Its relay removes that list once the records have it. A member's question, further news or the sweep notes a list that was left.

It is a list, since working the needs out again cannot tell which devices had yet to hear of an acknowledgement, or which step of an agreement was new.

**Test.** `a_relay_that_crashes_just_after_storing_a_save_still_pushes_the_guardians`, which was an expected failure.

**Cost.** On a relay that sends pushes, each save or vote writes about 45 bytes for each phone that it wakes, and a later commit removes them. No answer waits for that commit. This was not timed.
After a crash a phone can get a silent push that it no longer needs, within its budget. In a cell the list is on one relay, so it waits for that one to return.
