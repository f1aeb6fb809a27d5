# A phone stayed without a receipt, and said that it had caught up

Found by the storms of `tests/node/convergence.rs`, once they wiped both a device and a guardian.

**How it showed.** A guardian that stayed online held less than its mailbox for good, and its wake had no shortfall.

**Cause.** A receipt that comes before its facts is parked, one for each slot. News that the mailbox had held back came after its answer, and put an older receipt in the place of the newer. Nothing counted as missed, so the phone did not ask again.

**Fix.** A parked receipt is replaced only by a later one.

**Test.** `an_older_receipt_does_not_replace_a_parked_one`.

**Cost.** None.
