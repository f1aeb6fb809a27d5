# A guardian that says it is behind lets a device catch up
- **Found by:** the tester of the clients' record (a model).
- **Showed:** with the relays down, a tablet synced with a guardian whose data folder had been put back. It reported `caught_up` without an acknowledged photo, while its `status` showed that guardian as `data_lost`.
- **Cause:** any member with the same digest counted as level. Only `status` read the heads in a `Behind` statement.
- **Fix:** a guardian whose statement names facts that this phone still needs has failed with `Missing`. Any other level peer excuses that. Failing every wake was rejected: those facts may never have been acknowledged, and may be gone for good.
- **Test:** `a_guardian_that_names_facts_which_it_has_lost_lets_nobody_catch_up_without_them`, and the case of this name.
- **Cost:** one row is read for each guardian with a direct link, at each step of a sync.
