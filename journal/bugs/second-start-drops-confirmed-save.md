# A mailbox that started again twice dropped a confirmed save

**Found by** the tester of the clients' record (a model).

**How it showed.** A mailbox started again amid a refill. A pending photo that it had confirmed was gone, though there was ample room.

**Cause.** A mailbox had one tail, so the second start dropped the first. By reading, `forget_held` could also drop the tail in the very frame that ended a refill, before it was taken back.

**Fix.** The tails are all prefixes from `annex.tail` up to the journal's own, and only a want of room drops one that has facts. The row's format is as before.
Two other cures were weighed. To let nothing go while a tail waits would stop a journal from passing through a small relay. To move one tail into the other needs its room twice.

**Cost.** Facts whose ancestors never return keep their room until the relay is nearly full. Amid a rolling upgrade, a relay of 0.8.0 knows only the oldest tail.

**Test.** `a_mailbox_that_starts_again_amid_a_refill_keeps_what_it_has_confirmed`.

The bound of 64 tails then [dropped the oldest](many-starts-drop-a-tail.md).
