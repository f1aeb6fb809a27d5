# A guardian turns away a photo that fits, and the recovery does not end

- **Promise:** P4, P37. A regression of 1feb919b with 490581dc.
- **Trigger:** one of the three remaining guardians has 1.9 MB free, and lacks an acknowledged photo of 200 kB.
- **Expected:** the recovery ends. With 0.8.0 it does, and uses about 250 KiB.
- **Got:** it is still `committed` after 12 rounds, and a plain `get` answers busy. Nothing is lost. In one run, a note after a removal also stayed pending with those three guardians.
- **Cause:** `has_room_for_chunks` (`node/net/chunks.rs:113`) has a floor of 2 MiB even for a base that an agreement waits for, whatever its size.
- **Repeats:** 4 of 4. The control passes, and so does `FREE=3900`.
- **Cure:** where the reserve may be used, take chunks for as long as they really fit.

Found by the tester of cancels and disks (a model).

**Fix.** Where an agreement or a repair waits, the floor is 256 KiB. Tests: `a_recovery_ends_if_the_film_just_fits`, and the case in tools/cases/disks/. The cost is that such a fetch can fill the disk, as in 0.8.0.

**A check that changed.** `recovers_past_a_film` stood for a film that does not fit with 1 MiB free, which now is enough. It has 100 kB free, and asserts the same.
