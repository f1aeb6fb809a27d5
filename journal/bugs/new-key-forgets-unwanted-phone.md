# A new key voided the word that a phone is unwanted

**Found by** the tester of the fixes of agreement (a model).

**How it showed.** As [before](losing-addition-outlives-removal.md), but Ann also replaced her key while the laptop slept. The laptop then added the stolen tablet (P33).

**Cause.** Replicas drop a letter with its seat.

**Fix.** The phone keeps the list in a row, and its new seat says it again.

**Test.** The case of this name.

**Cost.** One row. The word is missing between that commit and the phone's next wake, and for good if it also loses its data folder then.

**A folder that was lost earlier** had the same effect, as the tester of the fixes of seats (a model) showed. The phone now takes the row back from its own letter. The case is `removers-new-key-forgets-unwanted`.
