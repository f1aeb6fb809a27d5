# One receipt of a guardian that had lost its folder kept a lost photo named for good

**Found by** the tester of refills (a model). **Promise.** P17.

**How it showed.** One guardian gave a receipt for a pending photo. Its objects were lost, and so were the data folders of the author and of that guardian. Every member's `sync` then exited with 5 (`missing`), still on day 41.

**Cause.** A mailbox set no value aside for which any guardian had given a receipt.

**Fix.** It ignores the receipts of a guardian that says that it is behind, or that has lost its seat or dropped its copy. What a quorum has acknowledged is still never set aside. Setting aside drops nothing.

**Test.** `the_receipt_of_a_guardian_that_has_lost_the_photo_too_fails_no_later_wake`.

**What stays.** The finder's script also wanted that guardian's own `sync` to succeed. It cannot: the guardian has vouched for a fact that it lacks, and cannot tell whether that was acknowledged (R14).
The owner sees `data_lost`, and gives it a new seat. A guardian that is only silent may still bring the photo, so wakes fail until it wakes or is replaced.

**Cost.** None.
