# A page that could be read again had been given up

The rest of known bug K50. The wide error was found by a tester (a model).

**How it showed.** Reads of one sector, or of two thirds of `store-tree`, failed for over two minutes and then worked again. A pending photo was reported as lost, though no byte had changed.

**Cause.** A salvage treated a page whose read failed like one that fails its checksum. It freed the page's blocks, and kept no address.

**Fix.** The store lists such pages in `store-aside`, and frees no block that the tree no longer names (`store/aside.rs`). The phone tries them at each opening, wake and scrub.
It parks the runs that they hold and leaves out all other rows (`node/repairs/aside.rs`). A run is signed, so it is as safe from there as from a backup. That answers the objection in
[long-read-error-loses-saves.md](long-read-error-loses-saves.md): no compacted summary or unsaid statement comes back. The pages are given up once the phone lacks nothing that it saved, showed or vouched for.

**Not chosen.** Refusing to repair after a wide error. That stops a guardian whose data can all be fetched again, and does nothing for one sector.

**Tests.** `a_pending_value_is_back_once_its_bad_sector_can_be_read_again`, `a_sector_that_comes_back_after_it_was_given_up_costs_nothing`, `a_page_that_nobody_needs_back_is_erased`,
and `tools/cases/disks/wide-read-error-is-given-up.sh`.

**Cost.** While a save stays lost, each opening and wake reads the bad place once. Its page keeps its room and its ciphertext, also through a compaction, and so do the pages below it.
Taking runs back makes the journal again, which uses one of the device's 32 logs. It waits while the disk has under 4 MiB free. A move does not carry those pages.
