# The packaged service's relays kept no copy of the bans

Found by the tester of the operator's tools (a model).

**How it showed.** After a cell's wipe and `init` on a relay's machine, a banned journal synced again.

**Cause.** The copy lies beside the key by default. The guide puts a service's key in `/etc/kinfold`, which the unit makes read-only.

**Fix.** The packaged settings name both lists' files in `/var/lib/kinfold`, where a separate relay already has them.

**Test.** `the_packaged_relay_keeps_its_lists_in_its_own_folder_wherever_its_key_is`.

**Cost.** None. Settings from an earlier release need those two lines.
