# A relay that is wiped just after a new `pass_key` is never refilled

Found by the tester of the operator's tools (a model).

**How it showed.** It answered `no_pass` however often the members woke, and look-ups failed.

**Cause.** A mailbox gave its own pass only once the kept one had stopped counting. Members that had not woken since then held none that counted.

**Fix.** A mailbox gives both passes, and a phone keeps the last two from each mailbox. Giving only its own pass would keep guardians from filling a new relay that has not heard of the old ones.
A phone of 0.9.0 keeps one pass from each mailbox, and so ends with the mailbox's own in place of one signed by `pass_key`.

**Test.** `members_refill_a_relay_that_is_wiped_just_after_its_key_for_passes_was_replaced`.
