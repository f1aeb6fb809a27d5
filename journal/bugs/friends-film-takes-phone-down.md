# A ward's film that did not fit failed all of a guardian's calls

**Found by** the tester of clients (a model).

**How it showed.** Ann had 20 MB free and stayed online. Her ward saved 30 MB. At most 1 of 40 reads of her own note then worked.

**Cause.** A phone knew its limit, but not its disk. It fetched until a write failed, which drops the node. Each new node fetched the film again.

**Fix.** Before each frame, the library tells the node what the disk has free. Under 4 MiB the node takes no chunk, and answers `full` as it does at its limit. So the owner is told,
and notes, votes and the phone's own saves go on. A journal whose facts an agreement or a repair waits for may go down to 2 MiB.

The first fix then never asked again while the phone stayed online, which an earlier tester's case showed. Such a phone now looks at its disk every 2 s, and asks once it has room.

**Test.** `a_nearly_full_disk_turns_large_values_away_and_takes_notes`.

**Given up.** Asking for no chunks after a failed write needs a rule for when to try again, and each try fails all calls once more. Lowering the whole limit would stop notes too.

**Cost.** One `statvfs` for each frame. The part of the film that fits stays on the disk, and keeps other large values out until there is room.
