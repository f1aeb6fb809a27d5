# On a full disk, an online phone failed every read

**Found by** the tester of clients and connectors (a model). The cases are `tidying-fails-all-reads-on-full-disk` and `status-fails-through-serve-on-full-disk`.

**How it showed.** After a rename, a phone whose disk had filled did not open online, and failed each read once it was connected. `status` failed through `serve` after a save had.

**Cause.** An online node tidies its store in each flush, which needs room. A read that was tried again alone still went through that flush. `card` and `situation` were never tried again.
This was the fourth write that had failed reads on a full disk, and each had been mended by itself.

**Fix.** No read depends on what an online node writes. If its second try fails too, it runs on a node that has just been opened and is not online yet (`Driver::read_alone`).
A full disk no longer fails `open` or a setting after the node has opened. A node does not tidy a full disk again until something more has been dropped, so its wakes go on.

**Tests.** The two cases, `a_disk_that_was_too_full_to_tidy_waits_for_room_or_a_further_drop`, and `a_read_does_not_fail_with_a_write_that_finds_the_disk_full` for the two calls.

**Cost.** On a full disk, what was dropped stays in the files for longer.
