# A no was lost across a rollback to 0.8.0

Case no-given-after-rollback-is-lost, found by the tester of [the fix for a guardian's no](any-commit-erases-guardians-no.md) (a model).

**How it showed.** Guardians ran the new program once, went back to 0.8.0, declined an end, and upgraded again. After a rotation the identity was erased.

**Cause.** The fix kept the vault's version, so 0.8.0 opened it. That program overlooks a no under a wait, and its own noes are converted only once.

**Fix.** A vault is written as version 6, with the same layout, and 0.8.0 refuses it. Converting noes at every opening would not have stopped 0.8.0 from approving meanwhile.

**Test.** `a_vault_of_0_8_0_shuts_that_release_out_from_its_first_change`. **Cost.** The first change after the upgrade writes the whole vault, and not an entry in its log.
