# A device with a new seat dealt to keys that old copies of the guardians' vaults hold

Case: deal-after-new-key-opens-to-old-vault. Found by the tester of agreement and recovery (a model).

**How it showed.** After `replace-key`, backups of the guardians' vaults opened all five shares of the next deal.

**Cause.** Seal keys come in answers to the challenges of one seat. A new seat had none, and the deal fell back to the keys of the guardians' seats in silence.

**Fix.** A new seat challenges at once, and a recovering one together with its base. Until a guardian answers, a device that was added takes the seal key that another device was given.
A device that is not of the genesis holds back its deal until it has the seal keys of a quorum, so that old copies open fewer than t shares. That wait ends after 60 hours, the time of 3 challenges.

**Tests.** `a_device_with_a_new_key_deals_only_once_a_quorum_has_given_it_seal_keys` and `a_recovered_or_added_device_has_seal_keys_as_soon_as_it_can_deal`.

**Cost.** A guardian change straight after an only device's `replace-key` stays queued for one more wake of a quorum. If both mailboxes hide a guardian's last four answers from an added device, that guardian gets a share
that it cannot open, and reports it.

**What remains.** A guardian that has not woken since an only device got its seat still gets a share that its old copies open. Waiting for all of them would let one sleeper hold up every change after a recovery.
