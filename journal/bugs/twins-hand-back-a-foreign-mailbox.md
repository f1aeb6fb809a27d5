# Twins handed back a mailbox that their cell had given away

**Found by** the hostile simulator: `--cells`, `pushes` 33000092 and `renames` 33000169, at ffa99de1.

**How it showed.** After a move, a relay of the former cell kept a mailbox for good, with an old part of its journal. No phone could read it. It took room, and a deletion would not have reached it.

**Cause.** Each relay drops its foreign mailboxes once, when it takes the layout. A twin that had yet to do so still offered one, and the relay stored it again.

**Fix.** A relay takes no goods of a foreign mailbox from a twin (`take_from_twin`).

**Test.** `a_relay_takes_no_mailbox_of_another_cell_from_a_twin`.

**Cost.** A look at the layout for each offer with goods.
