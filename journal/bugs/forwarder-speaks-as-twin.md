# A relay that only forwards can write as a twin, and stop pushes
- **Found by:** the tester of connectors (a model).
- **Showed:** a forwarder with altered software opened a courier's leg under a twin's key, and sent claims of 30 years. Five guardians got no silent push afterwards.
- **Cause:** `Errand::Courier` carried the writer's key, and nothing compared that with the key that the trunk had proved.
- **Fix:** a trunk takes a courier only from a relay of a cell, and only under that key. Any other ends the trunk as malformed.
- **Test:** `a_relay_that_only_forwards_can_write_about_pushes_under_no_key`, `a_relay_of_a_cell_can_write_about_pushes_only_under_its_own_key`, and the case of this name.
- **Cost:** none.
