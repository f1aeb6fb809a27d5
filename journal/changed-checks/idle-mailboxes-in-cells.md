# Checks of idle mailboxes in a cell

A cell [now forgets them](../idle-mailboxes-in-cells.md).

| Was | Is |
| --- | --- |
| `a_cell_that_is_nearly_full_trims_nothing_and_forgets_no_idle_mailbox`, over 300 days | `a_cell_that_is_nearly_full_trims_nothing_and_forgets_no_mailbox_sooner`, with the same end after sweeps on days 9, 39 and 89. It also checks that all three are sure and nearly full at each sweep. The old cell was only two thirds full. |
| The fixture `backup-of-cells-1`, which no release has written | Written again, since the slip has three more bytes. |

**A second reading** found the first stricter: it ends with the same assertion, and now shows that the sweeps ran on a full and whole cell. The other tests of the slip only gained the new changes.
