# After a theft, a guardian's wakes failed with `full` though only orphans were left

- **Found by:** seeds 14, 37 and 58 of the [stories with tails](../tails.md).
- **Showed:** the recovery was done and saves were acknowledged. But a guardian's every wake blamed the mailbox, and a wiped mailbox never became current.
- **Cause:** the mailbox had no room for the guardian's orphans, which is no failure. It also did not take an old receipt, since it had a later one for orphans that the guardian had no room for. The guardian put that down to want of room too.
- **Fix:** a receipt that the peer has overtaken does not count as one that it lacks.
- **Beside it:** the same seeds showed a mistake in the new bypasses. A guardian named an orphan that only a receipt named, got it first, refused it, and so dropped the new saves behind it in that answer. It now names orphans only while it may use the reserve.
- **Test:** `orphans_that_only_receipts_name_fail_no_wake_and_hold_up_no_photo` fails without either fix.
- **Cost:** none.
