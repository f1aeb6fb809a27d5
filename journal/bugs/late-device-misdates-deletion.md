# A device that heard late of a deletion promised weeks that were not left

**Case:** late-device-misdates-deletion. **Found by** the tester of clients (a model), on 679b7ad. 0.6.0 has it too.

**How it showed.** A device that first woke on day 28 said "deleted in 4 weeks". The identity was erased on day 31. `space` dated a release the same way.

**Cause.** A phone counts a wait from when it first sees it. That is an upper bound, which is right for a vote and wrong for a warning.

**Fix.** Guardians state the wall time at which each wait ends, in the wake in which they start it, and again if it moves by a day. A phone shows the earlier of
its own date and the quorum's (`node/dates.rs`). No wait rests on these, so a wrong clock can only make a warning early. `watch` no longer says "in 30 days".

**Test.** `cancels::a_device_that_hears_late_of_a_deletion_shows_the_guardians_date`.

**Cost.** A new kind of statement: about 130 bytes from each guardian for each wait.

**Given up.** Restating what is left each day: a device cannot tell how old that word is, so guardians who slept would mislead it just as much.
