# One failed read destroyed saves

**Cases:** one-read-error-loses-saves (also with `ALL=1`), upgrade-read-error-loses-saves, and the store's part of L4. **Found by** the
testers of a phone's disk and of the review's suspicions (models).

**How it showed.** One read returned `EIO`, with no byte changed. The command exited with 0, and every save since the last checkpoint was gone.

**Cause.** `EIO` counted as a bad sector, and so as damage, in five places: the log, the tree and its header, the files of 0.5.0, a
depot's index, and a depot's replay. What was taken for damage was then overwritten or deleted.

**Fix.** All of them read through `store/sectors.rs`. A failed read fails the call, and leaves only a note of its place. Each opening
tries that place again, and forgets the note if it works. After four openings in a row and two minutes, the sector is bad and the usual repair runs.

**Tests.** `tests/disk/faults.rs` fails each read, write and sync of the real store, upgrade, vault and depot in turn, once and several
times running, and then cuts the power. `KINFOLD_TEST_SEEDS` runs more stories. `a_sector_is_given_up_only_after_several_openings_and_minutes`
has sectors that stay bad.

**Cost.** A sector that is really bad fails calls for two minutes before it is repaired, on a phone or a relay. A disk that fails that read
for longer, takes the note, and then recovers still loses what was there, though not from the log, which has two files.

**Given up.** Counting only openings: the library opens again within milliseconds. Keeping a copy of what is cut: it cannot be read.
