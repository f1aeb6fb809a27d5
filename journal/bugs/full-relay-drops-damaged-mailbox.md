# A relay with a full disk dropped all of a damaged mailbox

- **Found by:** a fixer (a model), as the cost of [an earlier fix](salvage-on-full-disk-reopens-for-ever.md).
- **Showed:** a confirmed save was on two relays. Each had under 5 MiB free, and met rot in any row of that mailbox. The save was gone.
- **Cause:** a salvage writes, so a relay with no room for it forgot the mailbox.
- **Fix:** it closes the mailbox. The rows stay as they are, phones hear `busy`, and twins get no digest, so it counts as no copy. Each tending looks for room, and then salvages it.
  A placard or a mailbox of another cell is still dropped, since nothing of those is lost by that. So is one [that both twins can spare](closed-mailbox-keeps-restarted-twins-unsure.md).
- **The same mistake elsewhere:**
  - A salvaged mailbox has its facts in a tail. An upload that found no room dropped that tail, and so could the sweep of a nearly full relay. A tail now gives way to nothing while its mailbox is being refilled or the disk has no room, and the refill waits for that room.
  - Only memory says that a mailbox is closed. After a restart its digest matched the twins', which ended the damage with the rot still there. A damaged mailbox is now read through once before its refill.
- **Rejected:** serving the sound rows meanwhile. Its twins would count a copy that is known to be rotten. Each failed read would also have a tour pull the mailbox again, without end.
- **Tests:** `a_save_outlasts_a_failed_read_on_both_relays_that_have_it_though_their_disks_are_full`, `what_was_salvaged_gives_way_to_no_upload_on_a_disk_that_has_filled_since` and `a_restart_does_not_hide_rot_that_has_waited_for_room` failed before, and so did the case `full-relays-drop-damaged-mailbox`. `a_mailbox_that_waits_for_room_counts_as_no_copy` guards the new state.
- **Cost:** the mailbox frees no room, and takes no delete or ban there, until the disk has 5 MiB. If two relays have closed it, its journal hears `busy` until then. A damaged mailbox is read once more.
