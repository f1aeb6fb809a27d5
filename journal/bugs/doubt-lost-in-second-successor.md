# A value in doubt did not reach a second successor

**Found by** the fixer of successors (a model), by attacking [the new rules](../accounting-by-hash.md), which had brought both faults.

**How it showed.** A device had set a value aside and ended its copy. In the next successor a stale device copied that value, and the first one ended it again, but had no room for the orphan. No later pass copied it.
And after another phone's pending discard of an orphan, `abandon --former` stayed refused whatever `succeed` did.

**Cause.** The orphan had the same first original as the ended copy, so the tally of one accounted for the other. The discard also hid the note without which the orphan cannot be copied.

**Fix.** Only its own hash accounts for a value in doubt. A key that has one is ended only by the list, which descends from its copy. The note is read from the history.

**Tests.** `the_end_of_a_copy_does_not_account_for_the_same_value_in_doubt` and `a_value_in_doubt_outlasts_another_phones_pending_discard`.
