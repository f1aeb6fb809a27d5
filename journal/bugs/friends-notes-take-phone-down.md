# A ward's small saves still fail all of an online guardian's calls

- **Promise:** P47, P91. A gap in 1feb919b, in plain use.
- **Trigger:** as in `record/friends-film-takes-phone-down`, but the 30 MB are 1,000 values of 30 kB.
- **Expected:** the guardian answers `full`, and her own reads work.
- **Got:** the disk fills, the node reopens again and again, and 0 of 40 reads of her own note work under `serve`.
- **Cause:** `sync/intake.rs:179` applies the free room only to `Lane::Bulk`.
- **Repeats:** 3 of 3. The control (100 values) passes.
- **Cure:** a lower floor for other people's small facts. Mind `free-room-floor-blocks-recovery`.

Found by the tester of cancels and disks (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/disks/.
