# One repeat that does not fit holds up all later ones

**Found by** the tester who checks the clients' record (a model). **Promises.** P50, P67, P85.

**How it shows.** A tablet accepts a new seat, and while offline saves a photo, a note and a delete. Another device's film leaves no room for the photo. None of the three is repeated, and `wait` blames the guardians.
Nothing is lost: they are listed as orphans, and each wake tries again. 0.8.0 does the same.

**Cause.** `save_orphans` stops at the first save that fails.

**Fix.** Repeats may use the new seat's allotment. R16's invariant stands, since holders already take 9/8 of a quota from each seat, and the device still signs at most one quota under its own:
a repeat counts that seat's saves, and any later new save needs the whole journal, and so those too, to be within the quota. Holders do not change.

**Not chosen.** Going on after `Full` would get a later delete acknowledged without the save before it, which may be the same value under a new key.

**Tests.** `it_does_so_though_another_device_has_filled_the_journal_meanwhile`, and the case of this name.

**Cost.** The journal can be over its quota afterwards, as when two offline devices fill it together.
