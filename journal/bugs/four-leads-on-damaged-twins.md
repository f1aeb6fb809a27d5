# Four ways in which a twin stayed short of what it should have

**Found by** the testers of cells and of moves (models), by reading. Each test failed before its fix.

| What went wrong | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old disk became sure without facts that had been given again after a fresh start. | Dropping goods cancelled the pull, and the tour counted it as done. | The tour pulls that mailbox again. | `a_relay_that_drops_goods_amid_catching_up_is_sure_only_with_those_that_came_after` |
| A phone's list of seats stayed empty once it had been damaged. Two such faults, months apart, hid a seat. | Twins do not compare those lists. | The sweep lists each journal again for the phones that it names, on a lone relay too. | `a_damaged_list_of_seats_is_made_again` |
| A former relay never refilled a damaged mailbox late in a move. Two such stalled it for good. | The layout let no round of that mailbox end. | Such a round ends for the refill, and still confirms nothing to phones. | `a_former_relay_refills_a_damaged_mailbox_and_confirms_nothing_after_the_handover` |
| A full relay missed commits, such as the release that would free it. | It dropped any page that had a fact. | It drops only the facts. | `a_full_relay_takes_the_commits_that_come_with_facts` |

**Cost.** The sweep reads about seven small lists for each of the eight mailboxes that it visits in a second.

A fifth is in [one-bad-leaf-drops-the-mailbox.md](one-bad-leaf-drops-the-mailbox.md).
