# A stolen device read a later save if it had been removed and seated again while its remover slept

- **Found by:** a tester of removals and recoveries (a model).
- **Showed:** the laptop removed the tablet and added it again. The tablet was stolen, and its rotation beat the removal that Ann's phone then asked for. It read her next password.
- **Cause:** any commit that had removed the phone since the remover's last known epoch ended the entry in its letter. But the operation stayed open, and would remove the new seat.
- **Fix:** an entry ends as its operation does: with a commit of its own device's, and one entry for each. A device that has won such a commit dates its other removals of that phone after it.
- **Not chosen:** to date the entry by the epoch in which the letter is said. A remover that reaches only a lagging mailbox would still say an old one.
- **Test:** `nor_does_one_that_was_removed_and_seated_again_while_its_remover_slept`, and the case of this name.
- **Cost:** if two devices ask for one removal and the loser sleeps, its entry stays open until it wakes or is removed. Saves take one more round trip meanwhile. If the phone is added again it is leaving, as it truly is: the sleeper removes it when it wakes.
