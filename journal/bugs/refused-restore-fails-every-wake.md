# A restore that a full cell refused had already put every mailbox out of date

- **Found by:** the tester of the operator's tools (a model).
- **Showed:** one of two cells was at `total_bytes_max`. `restore` exited with "its cell is full", and wakes in both cells then failed until guardians had filled each mailbox.
- **Cause:** the command compared only the file's size with the limits before it gave each partition a new generation. Relays refused the first batch afterwards. An import had the same order.
- **Fix:** both commands first refuse a cell that is at its limit, or has two disks without room.
- **Test:** the case of this name.
- **Left:** a cell that fills amid a restore still stops it. Raise the limit, and run it again.
