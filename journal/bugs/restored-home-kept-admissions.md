# A recovery in a restored home kept the old phone's admissions

Found by the tester of clients (a model).

**How it showed.** A home came back without its vault, and recovered. The acceptances that the old phone had admitted, perhaps in a thief's hands, still counted.

**Cause.** Those rows were deleted only as a phone opened, and only in journals that its vault knew.

**Fix.** They also go when the phone sheds the other vault's keys (`forget_consents`).

**Test.** `tools/cases/seats/restored-folder-keeps-admitted.sh`.

**Cost.** None.
