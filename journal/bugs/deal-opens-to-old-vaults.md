# A device with a new seat dealt to keys that old copies of the guardians' vaults hold

Case: deal-after-new-key-opens-to-old-vault. Found by the tester of agreement and recovery (a model).

**How it showed.** After `replace-key`, backups of the guardians' vaults opened all five shares of the next deal.

**Cause.** Seal keys come in answers to the challenges of one seat. A new seat had none, and the deal fell back to the keys of the guardians' seats in silence.

**Fix.** A new seat challenges at once, and a recovering one together with its base.
A device that is not of the genesis holds back its deal until it has the seal keys of a quorum, so that old copies open fewer than t shares. That wait ends after 60 hours, the time of 3 challenges.

**Tests.** `a_device_with_a_new_key_deals_only_once_its_guardians_have_given_it_seal_keys` and `a_recovered_or_added_device_has_seal_keys_after_one_wake_of_each_guardian`.

**Cost.** A guardian change straight after a device has got a new seat stays queued for one more wake of a quorum.

## A sleeping guardian

A guardian that had not answered the dealing seat got a share that its old copies open (sleeping-guardians-old-vault-opens-deal). A deal now
[waits a week for each guardian](../deals-wait-for-everyone.md), in place of the 60 hours. One that sleeps longer is still passed over
(`known_issue_a_deal_shuts_out_the_old_vault_of_a_guardian_that_it_passes_over`).

**Tried, and undone.** An added device took the seal key that another device was given, and e119bbe had replicas keep a guardian's last proof to a device that had
left. Both cured it, and both were unsound. The tester of removals and guardian changes (a model) showed that on f7c8b48 (deal-sealed-to-dropped-key): two guardians
answer four more challenges, the relays lose those answers, and the deal is sealed to keys that the two have dropped. Only three guardians then hold shares. That is worse than
the bug, so a device now uses only answers to its own last challenges. Test: `a_deal_uses_no_key_that_a_sleeping_guardian_has_dropped`, which failed for both.

**Given up.**

- Waiting for every guardian without end, which lets one sleeper hold up each change after a recovery.
- Keeping every key. A key that an old copy cannot derive needs fresh bytes, so the vault would grow by 15 KB a year for each device of each ward.
- Dropping a key once a quorum has answered a later challenge. That does not show that they hold this guardian's answer. It would take each proof to name all the others.

## Passing nobody over

This was built for 0.9.0 (K17 and K40), and undone. In the known issue's test the change is then never done. A deal is refused until its sleeper answers or is replaced. But while no deal wins, the sleeper's old vault is as good as it was, and
so are the old vaults of all the others and the share of a guardian whom the owner wants to replace. A roster needs five guardians, so she could not shed a stolen phone without finding two new ones.
Passing over exposes fewer shares than a quorum, and refusing can leave a quorum exposed.

No deal that wins can do better. A guardian that has slept since the copy was made has the same secrets as the copy, so a share that it can open, the copy can too.
