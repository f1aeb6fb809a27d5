# A relay that is wiped just after a new `pass_key` is never refilled

Found by the tester of the operator's tools (a model).

**How it showed.** It answered `no_pass` however often the members woke, and look-ups failed.

**Cause.** A mailbox gave its own pass only once the kept one had stopped counting. Members that had not woken since then held none that counted.

**Tried.** A mailbox gives both passes, and a phone keeps the last two from each mailbox. That passed the case. It changes what every mailbox sends and every phone stores,
and came too late for a tester to attack it, so the bug is open. Giving only its own pass would keep guardians from filling a new relay that has not heard of the old ones.

**Test.** `known_issue_members_refill_a_relay_that_is_wiped_just_after_a_new_key_for_passes`.
