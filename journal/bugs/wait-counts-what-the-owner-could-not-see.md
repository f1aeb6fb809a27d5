# A recovery's wait counted time in which the owner could not see the request

- **Found by:** the tester of agreement (a model), by reading. Two tests then showed it.
- **Showed:** the only relay was cut off for the whole wait, and the recovery won on one yes from each guardian. In one history the guardians reached the stolen one of two devices.
  In the other they had met the outage, and their data folders were then put back.
- **Causes:** any one device attested a wait, though a thief's shows the owner nothing. And a break was noted only in the data folder, so the vault could not tell that the folder was old.
- **Fixes:** devices attest only the time for which all of them have held the request, but for the one that asks. The vault moves on with each change to the count, and a folder that is not its latest begins every peer's holding again.
- **Argument (R12):** both only take attested time away. The model in `stance_holders/model.rs` now has a stolen one of two devices, and has breaks at any step. No wait ends early in it, and each still ends after a second yes.
- **Tests:** `two_devices_do_so_only_together_since_the_thief_may_have_one` and `a_data_folder_that_is_put_back_hides_no_outage_that_its_guardian_has_met`.
- **Cost:** with no relay and one of several devices out of reach, a recovery needs the second yes. Amid a wait, each wake of a guardian writes its vault. An upgrade loses the time since the last wake.
- **A wrong first try** let only an owner's sole device attest. Hostile seed `people 93001556` has no relay and all devices awake, and its recovery then took three waits.
- **Left:** a thief who first has the other devices removed has the only one. With the same yeses he could change the guardians.
