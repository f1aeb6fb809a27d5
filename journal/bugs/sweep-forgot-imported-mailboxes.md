# The sweep forgot imported mailboxes too soon

The tester of the operator's tools (a model) suspected it from the code.

**How it showed.** A service's relay had the old signed list, but not yet the imported relay's key. It took each imported journal for one that had moved away,
and forgot those that nobody had asked for in 21 days, with their waiting mail. It should wait for 90.

**Fix.** A journal has not moved if the list gives it to a relay from which its mailbox was imported.

**Test.** `an_idle_mailbox_outlasts_the_sweep_of_a_relay_that_has_yet_to_get_the_old_key`.

**Cost.** The sweep reads up to two more small rows of each mailbox.
