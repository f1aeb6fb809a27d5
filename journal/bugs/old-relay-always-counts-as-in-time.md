# Amid an upgrade, a relay of 1f96463d always counts as in time

Open.

- **Found by:** the tester of sites (a model).
- **Showed:** all three disks took 0.8 s for a sync. Both new relays failed `/health` in 142 of 147 samples, and passed their phones to the old one. With three new relays and 0.6 s it was 4 of 147. No wake failed.
- **Cause:** the old relay can only say whether it serves, and that is read as room for all phones.
- **To try:** give it no share while a round with it is late. Giving it none at all would keep phones on a slow relay beside a sound old one.
- **Test:** none yet.
