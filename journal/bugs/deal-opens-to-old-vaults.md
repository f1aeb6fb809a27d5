# A device with a new seat dealt to keys that old copies of the guardians' vaults hold

Case: deal-after-new-key-opens-to-old-vault. Found by the tester of agreement and recovery (a model).

**How it showed.** After `replace-key`, backups of the guardians' vaults opened all five shares of the next deal.

**Cause.** Seal keys come in answers to the challenges of one seat. A new seat had none, and the deal fell back to the keys of the guardians' seats in silence.

**Fix.** A new seat challenges at once, and a recovering one together with its base. Until a guardian answers, a device that was added takes the seal key that another device was given.
A device that is not of the genesis holds back its deal until it has the seal keys of a quorum, so that old copies open fewer than t shares. That wait ends after 60 hours, the time of 3 challenges.

**Tests.** `a_device_with_a_new_key_deals_only_once_a_quorum_has_given_it_seal_keys` and `a_recovered_or_added_device_has_seal_keys_as_soon_as_it_can_deal`.

**Cost.** A guardian change straight after an only device's `replace-key` stays queued for one more wake of a quorum. If both mailboxes hide a guardian's last four answers from an added device, that guardian gets a share
that it cannot open, and reports it.

**A sleeping guardian** (sleeping-guardians-old-vault-opens-deal) still got a share that its old copies opened, since its last proof went with the seat that it was for. Replicas now keep a
guardian's last proof even if its device has left, until the guardian gives another (`journal/proofs.rs`). The deal uses that seal key, and the guardian keeps its secret. It costs one
proof and 40 bytes of vault for each guardian. The test is `a_deal_shuts_out_the_old_vault_of_a_guardian_that_has_slept_since_the_device_got_its_seat`.

**Given up.** Waiting for every guardian, which lets one sleeper hold up each change after a recovery. A statement of its own for the last seal key, which every journal would pay for daily.
