# A relay that had never read a cell's bans took them for none

**Found by** reading the mending of a cell's lists (a model).

**How it showed.** With the table of bans unreadable from a relay's start, it opened the cell's mailboxes, banned or not. The same held for up to a second after a cell first came into reach.
An unread list of admitted journals would likewise have told those that they need a pass.

**Cause.** A partition with no part of a list had an empty one.

**Fix.** Once a relay follows a list, it opens no mailbox in a partition whose part it has never read. Phones hear `busy`.

**Test.** `a_relay_that_has_never_read_a_cells_bans_does_not_take_them_for_none`.

**Cost.** A cell that was out of reach at the relay's start is served up to a second later.
