# A stolen device read a later save if its remover's own new key won the epoch

- **Found by:** a tester of removals and recoveries (a model). A reading had foreseen it.
- **Showed:** Ann's `replace-key` was out when she removed the tablet and changed a password. One relay was down until the new key had won. Guardians gave it the save, and it gave that to the tablet.
- **Cause:** a letter goes with its seat. Replicas that had it remember it, but cannot pass it on.
- **Fix:** a device with an open removal gives no facts while its own new key is proposed. When the epoch has ended it says its letter from the seat that it then has, and the saves follow. A removal goes to the front of the queue, so the key is not proposed again before it.
- **Tests:** `nor_does_a_mailbox_that_missed_the_letter_before_the_removers_new_key_won`, `a_save_that_waited_for_the_removers_new_key_leaves_though_another_proposal_wins`, and the case of this name.
- **Cost:** in that one epoch the device's saves stay on it, and its `sync` does not succeed.
- **Its twin:** [a third device's save](third-devices-save-reaches-thief.md) went the same way.
