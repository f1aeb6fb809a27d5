# A recovery that unsaid key shares had stopped stayed stuck

Left open by [the fix of unsaid words](unsaid-words-came-back.md). Its fixer (a model) showed it on the real programs: stop a recovery with 0.6.0 as in that case, and upgrade everyone to 0.8.0.

**How it showed.** The new phone said "435 of about 435 bytes restored" for good, with three live guardians.

**Cause.** One guardian's slot held key shares for the recovery that had lost. A guardian gave none while its slot was filled.

**Fix.** In an epoch that began with a recovery, a guardian reads its own key shares. If they name a device that the epoch lacks, it gives the right ones, with a version that replaces them on every replica.

**Test.** `key_shares_for_a_recovery_that_lost_are_given_again_for_the_one_that_won`.

**Cost.** One more row is read in such an epoch, though not on the short path of a save.
