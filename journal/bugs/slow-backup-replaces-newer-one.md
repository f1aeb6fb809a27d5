# A slow `backup` replaces a newer one
- **Found by:** the tester of the clients (a model).
- **Showed:** one `kinfold backup` was suspended, a note was saved, and a second backup exited with 0. Then the first ended, and the file lacked the note.
- **Cause:** the program had a routine of its own, which took no lock. Both it and the library checked the old file only at their start.
- **Fix:** both write through `BackupFile`. It locks before it reads the old file, and reads that again just before the rename, which also finds a file that a cloud client has brought. One that comes between that look and the rename is still replaced, since no file system compares and swaps.
- **Also:** a `.partial` of zeros, or of a killed backup whose new key was never printed, refuses no later backup. The program exits with 5 if values have yet to arrive, as `export` does. An export's partial file has a random name, since process ids repeat in containers.
- **Test:** `a_backup_is_refused_while_an_app_writes_the_same_file`, `a_backup_does_not_replace_a_file_that_has_come_since_it_began`, `only_what_a_backup_may_have_left_gives_way_to_the_next`, and the case of this name.
- **Cost:** a killed `kinfold backup` leaves `FILE.partial` until the next one.
