# Keeping a film in doubt loses it

**Promise.** P4, P200, R20.

**Trigger.** A successor has set an acknowledged film aside, and `abandon --former` has passed. The owner runs `orphans --keep`, and is online on a metered link. The guardians wake, and the phone is lost.

**Expected.** The recovered phone has the film, or still lists the orphan. **Came.** No key, no history and no orphan.

**Cause.** `keep_orphan` (node/orphans.rs:43) saves the film in the bulk lane. `end_doubt` (owner/copying/doubts.rs) then deletes the doubt in the main lane, and does not descend from that save. So the delete settles alone. A wake too short for the film should do the same.

**Repeats.** Two of two, and deterministic. The control does not run `--keep`, and the recovery lists the orphan.

Found by the tester of people and their phones (a model).

**Fix.** Those deletes follow the kept save in its own log, and never go into the spare log. Later notes do not wait for them.

**Test.** `a_film_stays_in_doubt_until_the_save_that_keeps_it_has_left_the_phone`.

**Cost.** A metered device lists the orphan until it has the kept film.
