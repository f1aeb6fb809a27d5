# A deal did not wait for a guardian that had answered a report

**Found by** a fixer (a model), by reading.

**How it showed.** A copy of a guardian's vault reported the seat as lost, and the true phone answered. From then on, the others approved each deal without that guardian's word that its new share opens.

**Cause.** They went by whether any report was stored.

**Fix.** They pass a seat over only while its report stands.

**Test.** `a_deal_waits_for_a_guardian_that_has_answered_its_copys_report`.

**Cost.** Such a guardian can hold a deal up for a week, like any other.
