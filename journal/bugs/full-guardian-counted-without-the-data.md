# `health` counted a full guardian that lacked acknowledged data

**Found by** a fixer (a model), from the record check's seed 944926025, in which `health` and the checker differed about a full guardian.

**How it showed.** Bob had no room for a photo, which the others acknowledged. Two of those then lost their seats. For three days `health` said recoverable, though a recovery needed Bob to take the photo over.

**Cause.** His proof from before the photo still counted.

**Fix.** At first, its proof counted only while its receipts covered all that is settled. That [was not enough](health-true-though-no-recovery-commits.md), so it now does not count at all.

**Test.** `a_full_guardian_does_not_count_for_a_recovery`.

**Cost.** None.
