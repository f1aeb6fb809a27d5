# A guardian from a snapshot saw its forgotten vote, and voted again

- **Found by:** a reading of what [the first fix](snapshot-votes-again.md) leaves (a model).
- **Showed:** only one mailbox had the guardian's vote, and was away when the snapshot was put back. The guardian gave a few receipts through the other.
  When the first came back with the vote, the guardian kept its seat and went on voting from a vault that lacked that vote.
- **Cause:** a phone knew a forgotten statement only by its version. The receipts had used that version again. And once it had voted anew, the older vote was not even checked.
- **Fix:** in an epoch that its vault has not closed, a guardian compares its own votes and closings by what they say. A closing, or a higher promise or accept than the vault's, proves that the vault is stale, whatever its version.
- **Argument (R15):** a sound vault's promise and accept only rise within an epoch, it drops them only past the epoch's commit, and a statement leaves only after the vault has it. So no sound vault meets such a statement.
  The rule only silences a guardian, which the model of agreement allows at any step.
- **Test:** `it_knows_its_forgotten_vote_whatever_it_has_signed_while_that_mailbox_was_away`.
- **Cost:** none.
- **Left:** [no rule helps](../limits-tried-again.md) if no peer in reach has the vote.
