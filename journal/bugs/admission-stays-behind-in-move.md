# A journal's admission does not follow a move or a replacement
- **Found by:** the tester of the operator's commands (a model).
- **Showed:** an open service began to require passes, and a sleeping journal moved to a new cell. After a ban and its lift, no member could fill its mailbox.
- **Cause:** the admission was only in each relay's own list. It went into the slip only once the mailbox was empty.
- **Fix:** a relay that is sure puts the service's pass in the slip of every journal on its list, 1,024 a second. A move does not leave its first stage, and that relay is not replaced, until it has finished.
- **Test:** `an_admission_outlasts_every_relay_whose_list_had_it`, and the case of this name.
- **Cost:** after each start a relay reads the mailboxes on its list again, which takes 16 minutes for a million.
