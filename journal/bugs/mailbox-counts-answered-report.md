# A mailbox never counted a guardian again after a copy had reported its seat as lost

**Found by** a fixer (a model), by reading.

**How it showed.** Only in a unit test. The mailbox left that guardian out of the quorum on whose word it may let facts go. Three runs through a small relay still ended, on the receipts and the guardians' word of what is settled.

**Cause.** It looked only whether a report was stored, and not whether the guardian had answered it.

**Fix.** It asks `Journal::report_stands`, as the phones do.

**Test.** `a_guardian_counts_as_a_holder_again_once_it_has_answered_a_report`.

**Cost.** None.
