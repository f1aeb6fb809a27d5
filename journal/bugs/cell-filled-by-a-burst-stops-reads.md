# A cell that a burst has filled stops giving out confirmed saves

**Found by** the tester of limits (a model).

**How it showed.** 300 phones uploaded a photo at once, faster than the sites passed that on. All three disks filled, at 188% of the limit, and 57 of 60 guardians heard `busy` in every wake from then on.

**Cause.** Each relay admitted uploads by what it held itself, so the three took three times the room. A relay with a chunk that no twin can take ends no round of that mailbox.

**Fix.** A relay takes no more than half of its room ahead of its twins. [A cell's room](../room-of-a-cell.md) has the rule, and what it leaves open.

**Tests.** `a_burst_on_all_three_relays_takes_the_cell_little_further_than_its_limit`, `large_uploads_wait_for_the_twins_and_go_on_though_the_earlier_phones_have_gone`, and the case `cell-filled-by-a-burst-stops-reads`.

**Cost.** Near the limit, large uploads hear `busy` until a twin has the earlier ones. An upload of 4 KiB or more takes the twins' lock once.
