# Zeroed page loses confirmed upload

**Promise.** P228; service.md "When a copy's disk is damaged ... No row is lost"; changelog "A bad page on a cell's primary is reported".

**Trigger.** One 8 KiB block of `heads` on the primary reads as zeros (a lost or trimmed block). PostgreSQL takes that for a new page, with checksums too.

**Expected.** As for garbage in that block (CONTROL=1, passes): reported, and mended from a standby. **Came.** The mailboxes in it are absent. Guardians found them again without Ann's confirmed note, which is still pending after three wakes of each guardian, and has to come from her phone again. Nothing is logged, so the bad disk stays. The cell's sums stay too high (4 mailboxes for 2).

**Cause.** damage.rs knows only errors, and `heads_1` cannot tell a vanished row from none. By the code, `replace` in mending.rs would also copy such a hole from a standby over the primary's good rows.

**Repeats** 2 of 2. Acknowledged saves come back from the guardians.

**Cure.** Before a swap from "no head", look for that journal's `seats`, `slabs` or `leaves` rows (or ask a standby). If there are any, count that as damage to `heads`.

Found by the tester of the operator's tools (a model).

**Fix.** Triggers keep the name of each head, slab, leaf, seat and ban in the table `roll`. A read that misses a row which is on the roll fails as for a corrupt page, so the table is mended in the same way.
Moves and backups had the same mistake, and now refuse. The sweep follows the roll too. A row is given up only once every copy lacks it.

| Given up | Why |
| --- | --- |
| The cure above | A small mailbox has no slab or leaf, and it does not cover holes in those tables. |
| Asking a standby about each absent row | A standby may be behind or silent, and each new mailbox would wait for one. |
| Comparing counts | Only a scan of the whole table finds the hole, long after the wrong answer. |

**Tests.** The case, in tools/cases/operator/, `rows_in_a_page_of_zeros_are_not_taken_for_absent` and `a_row_that_every_copy_has_lost_holds_up_its_journal_only_until_all_say_so`.

**Cost.** One small row and index entry for each such row. A swap that only adds to a head's tail pays nothing. The load was not measured again.
The migration stops commits while it fills the roll: 36 s for 2.5 million rows, on a machine with a load of about 100. It takes at most 2 million heads, and 500,000 rows of each other table. Further rows of 0.8.0 are covered once they are rewritten or moved.

**Left.** If PostgreSQL uses the page again before anyone misses its rows, its log empties that page on the standbys too. A lost head is then logged, and members refill the mailbox.
The test is `known_issue_a_page_of_zeros_that_is_used_again_costs_the_standbys_no_row`. To the server that page equals one that it has added and not yet used, so nothing keeps it from being used.

**Tried.** The roll kept a whole copy of each head, slab and leaf, and a damaged table was written anew from that. Each case ran once.

| Zeroed, and used again | Came |
| --- | --- |
| `heads`, as in that test | No row was lost. |
| The leaves' large values | No row was lost. |
| `leaves` | The mailbox was damaged. The old index led to the new row, so no row seemed absent. |
| `leaves`, and the first mailbox was then forgotten | The second was damaged. The delete followed the old index to its rows, and took their copies too. |

It was given up. Not tried: to have every read and delete compare the row's name again. Even then, the copies would double a cell's disk and log, cover no row of 0.8.0, and mend no table of over 512 MiB.

The [other tables](zeroed-page-resets-count.md) came on the roll later.
