# A guardian vouched for a save in the wake in which it dropped its copy

Case: dropping-guardian-acknowledges. Found by the tester of thefts (a model), on 9aba19a7.

**How it showed.** A guardian ran `resign --drop`. A later save was acknowledged with two holders, and with none if three guardians did that.

**Cause.** The phone did all its duties, and only then dropped its copy. So it fetched the save and gave a receipt. A closing, a take-over and a proof went out in the same way.

**Fix.** From the call on, the phone gives no receipt, vote, closing or proof, and takes nothing over. It still gives key shares and handovers, which promise nothing.

**Tests.** `a_guardian_that_is_to_drop_its_copy_vouches_in_no_receipt_and_no_closing` and `a_newcomer_that_is_to_drop_its_copy_completes_no_change`.

**Cost.** None for a save, but that it needs a third guardian who keeps it.

**Given up.** Discounting the receipts that the guardian gave before the call. Replicas would then disagree on what is settled (R5). Such a guardian is one of the two that may be lost.
