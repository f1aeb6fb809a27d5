# Amid an upgrade, a relay of 1f96463d always counted as in time

- **Found by:** the tester of sites (a model).
- **Showed:** all three disks took 0.8 s for a sync. Both new relays failed `/health` in 142 of 147 samples, and passed their phones to the old one. With three new relays and 0.6 s it was 4 of 147. No wake failed.
- **Cause:** the old relay can only say whether it serves, and that is read as room for all phones.
- **Fix:** its twins give it no share while the last round that they have timed with it took 0.5 s. Giving it none at all would keep phones on a slow relay beside a sound old one.
- **Test:** `a_twin_of_the_first_revision_gets_nobodys_phones_while_its_own_syncs_are_long`.
- **Cost:** a new leg takes the twins' lock once more, but only amid an upgrade. Relays of other cells cannot time it, and still prefer it to a late twin.
