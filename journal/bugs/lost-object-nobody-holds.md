# A lost object that nobody could refill failed every wake

**Found by** the tester of the clients' record (a model).

**How it showed.** A pending photo was lost with its object and its phone. Every member's `sync` failed with `missing` for good.

**Cause.** The mailbox went on naming heads whose bodies nobody had.

**Tried, and undone.** In an earlier fix for 0.9.0 the mailbox dropped such rows if no guardian vouched for them, their author lacked them, and one more read found no object.
That [lost a confirmed save](bucket-move-gives-up-confirmed-save.md) whose object came back, which is worse than the stall.
To excuse the heads on the phones would leave the digests different, so that no gap of that mailbox could close.

**Fix.** On the same evidence the mailbox now moves the rows into its tail, and deletes none. Their objects keep their notes. It takes them back when the object reads again, or a member gives the facts.
A nearly full relay drops tails, which would have lost them after all. So it sets nothing aside, and keeps such a tail unless a refill needs the room, as it kept the rows before.

**Tests.** `a_pending_photo_that_is_lost_with_its_object_and_its_phone_fails_no_later_wake`, `a_photo_behind_one_that_was_lost_returns_with_it` and
`a_photo_that_was_set_aside_returns_with_its_object_though_the_relay_has_been_full`.

**Cost.** The mailbox is rebuilt once, and one that has let facts go must be refilled. It reads the missing object after each wake, for good. On a nearly full relay the stall lasts until there is room.
