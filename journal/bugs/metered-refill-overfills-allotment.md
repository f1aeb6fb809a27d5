# A metered device did not count its own large values that had yet to come back

**Found by** the tester who checks the clients' record (a model). **Promises.** R16, P50.

**How it showed.** A device lost its data folder before it heard that a film was acknowledged, and caught up on a metered link. It then accepted a second film, which no holder had room for. That stayed pending.

**Cause.** It counted only the facts that it held.

**Fix.** It counts a whole chunk for each position of its own that waits. A large save that may not fit beside those is answered `busy`.

**Test.** `a_device_keeps_room_for_its_own_large_saves_that_wait_for_an_unmetered_link`.

**Cost.** The count errs high, so near the quota a photo that would fit waits for an unmetered link. Small saves and deletes are not checked, so that they never wait for one.
